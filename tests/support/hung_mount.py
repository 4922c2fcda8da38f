"""`hung_mount.py DIRECTORY MODE COMMAND...` runs COMMAND with a FUSE mount that answers no lookup.

With the MODE interruptible, a signal ends a lookup with EINTR. It needs its own mount namespace.
"""

import ctypes
import errno
import os
import struct
import sys

from exactring.cluster.processes import exit_with_parent

INIT_OPCODE, INTERRUPT_OPCODE = 26, 36
REQUEST_HEADER_BYTES, REPLY_HEADER_BYTES = 40, 16


def send_reply(device, request_id, error=0, body=b""):
    os.write(device, struct.pack("<IiQ", REPLY_HEADER_BYTES + len(body), -error, request_id) + body)


def serve_requests(device, is_interruptible):
    while request := os.read(device, 1 << 20):
        _, opcode, request_id = struct.unpack_from("<IIQ", request)
        if opcode == INIT_OPCODE:  # protocol version 7.22, without options
            send_reply(device, request_id, body=struct.pack("<6I", 7, 22, 0, 0, 0, 4096))
        elif opcode == INTERRUPT_OPCODE and is_interruptible:
            [interrupted_id] = struct.unpack_from("<Q", request, REQUEST_HEADER_BYTES)
            send_reply(device, interrupted_id, errno.EINTR)


if __name__ == "__main__":
    directory, mode, *command = sys.argv[1:]
    device, parent_pid = os.open("/dev/fuse", os.O_RDWR), os.getpid()
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    if ctypes.CDLL(None).mount(b"hung", directory.encode(), b"fuse", 0, options):
        sys.exit("cannot mount a FUSE file system")
    if os.fork():
        os.execvp(command[0], command)
    exit_with_parent(parent_pid)
    serve_requests(device, mode == "interruptible")
