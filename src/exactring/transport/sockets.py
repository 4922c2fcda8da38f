"""Listening on IPv4 and IPv6, and identifying the local user at the other end of a connection.

A listener without credentials is on loopback, which every user of the host can reach. The kernel
knows who owns the peer's socket, and sock_diag(7) reports it with one hash lookup.
"""

import ipaddress
import os
import socket
import struct
from typing import NamedTuple, Protocol

# The kernel lowers it to net.core.somaxconn. socket.SOMAXCONN is only 128 in some builds of Python.
LISTEN_BACKLOG = 65_535
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ALL_STATES = 0xFFFF_FFFF
_NO_COOKIE = b"\xff" * 8
_ROOT_UID = 0
_HEADER = struct.Struct("=IHHII")  # nlmsghdr: length, type, flags, sequence, port id
_PORTS_AND_ADDRESSES = struct.Struct("!HH16s16s")  # the start of inet_diag_sockid
# inet_diag_req_v2: family, protocol, states, ports and addresses, interface, cookie
_REQUEST = struct.Struct("=BBxxI36sI8s")
_RESPONSE = struct.Struct("=xB2x4s56xII")  # of inet_diag_msg: state, ports, uid, inode
_QUEUED_STATES = 1, 3  # TCP_ESTABLISHED and TCP_SYN_RECV: without an inode, it awaits accept
_trusted_server_uids = {_ROOT_UID}


class _SocketInfo(NamedTuple):
    state: int
    is_connected: bool  # False for a listener
    uid: int  # meaningful only if inode is not 0
    inode: int


class ConnectedSocket(Protocol):
    """A socket, or asyncio's wrapper of one."""

    @property
    def family(self) -> socket.AddressFamily: ...
    def getsockname(self) -> tuple[str, int]: ...
    def getpeername(self) -> tuple[str, int]: ...


def choose_address_family(host: str) -> socket.AddressFamily:
    """Return IPv4 if host has such an address, and else IPv6. Raises OSError if it has none."""
    try:
        families = {item[0] for item in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)}
    except UnicodeError as error:
        raise socket.gaierror(f"{host!r} is not a host name: {error}") from error
    return socket.AF_INET if socket.AF_INET in families else socket.AF_INET6


def create_listener(host: str, port: int) -> socket.socket:
    """Listen with a backlog that holds a whole cluster. The host "::" includes IPv4."""
    return socket.create_server(
        (host, port),
        family=choose_address_family(host),
        backlog=LISTEN_BACKLOG,
        dualstack_ipv6=host == "::",
    )


def check_peer_user(connection: ConnectedSocket) -> None:
    """Raise PermissionError unless this process's user, or root, holds the peer's socket open."""
    try:
        peer_uid = find_peer_uid(connection)
    except OSError as error:
        raise PermissionError(f"the peer's user is unknown: {error}") from error
    if peer_uid not in (os.geteuid(), _ROOT_UID):
        raise PermissionError(
            f"without --credentials, uid {os.geteuid()} refuses connections with uid {peer_uid}"
        )


def trust_server_user(uid: int) -> None:
    """Let this process connect to the listeners of uid, as when it owns a named run directory."""
    _trusted_server_uids.add(uid)


def check_server_user(connection: ConnectedSocket) -> None:
    """Raise PermissionError if a connection without TLS has reached another user of this host.

    Any user can listen on a free loopback port. It does not wait for the server to accept.
    """
    own, peer = connection.getsockname(), connection.getpeername()
    address = ipaddress.ip_address(peer[0])
    if own[0] != peer[0] and not (getattr(address, "ipv4_mapped", None) or address).is_loopback:
        return
    uid = _find_server_uid(connection.family, own, peer)
    if uid != os.geteuid() and uid not in _trusted_server_uids:
        raise PermissionError(
            f"port {peer[1]} belongs to uid {uid}, which uid {os.geteuid()} does not trust "
            "without --credentials; run the command as that user, or name the run directory"
        )


def find_peer_uid(connection: ConnectedSocket) -> int:
    """Return the owner of the other end of a TCP connection on this host. Raises OSError."""
    peer = connection.getpeername()
    info = _query_socket(connection.family, peer, connection.getsockname())
    # A closed socket has inode 0 and may report uid 0, which would pass for root.
    if info.inode == 0 or not info.is_connected:
        raise ConnectionResetError(f"the peer at port {peer[1]} has closed its socket")
    return info.uid


def _find_server_uid(family: int, own: tuple[str, int], peer: tuple[str, int]) -> int:
    """Closing a listener resets its queue, so a queued connection is of the listener before it."""
    try:
        listener = _query_socket(family, peer, (own[0], 0))
    except FileNotFoundError:
        listener = None
    info = _query_socket(family, peer, own)
    if info.inode != 0:
        return info.uid
    if listener is None or info.state not in _QUEUED_STATES:
        raise ConnectionResetError(f"the peer at port {peer[1]} has closed its socket")
    return listener.uid


def _query_socket(family: int, local: tuple[str, int], remote: tuple[str, int]) -> _SocketInfo:
    """Without a matching connection, the kernel answers with a listener on the local port."""
    addresses = (socket.inet_pton(family, item[0].partition("%")[0]) for item in (local, remote))
    socket_id = _PORTS_AND_ADDRESSES.pack(local[1], remote[1], *addresses)
    request = _REQUEST.pack(family, socket.IPPROTO_TCP, _ALL_STATES, socket_id, 0, _NO_COOKIE)
    header = _HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        response = kernel.recv(4096, socket.MSG_DONTWAIT)  # the kernel answers within send
    if _HEADER.unpack_from(response)[1] != _SOCK_DIAG_BY_FAMILY:
        error_number = -struct.unpack_from("=i", response, _HEADER.size)[0]
        raise OSError(error_number, f"sock_diag: {os.strerror(error_number)}")
    state, ports, uid, inode = _RESPONSE.unpack_from(response, _HEADER.size)
    return _SocketInfo(state, socket_id.startswith(ports), uid, inode)
