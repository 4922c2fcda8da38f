"""Recognizing the machines whose data directories share their free space."""

import functools
import hashlib
import os
from pathlib import Path

_NETWORK_TYPES = (
    "nfs",
    "lustre",
    "gpfs",
    "beegfs",
    "ceph",
    "cifs",
    "smb",
    "gluster",
    "weka",
    "panfs",
)


@functools.cache
def read_file_system_id(device: int) -> str | None:
    """device is the st_dev of a directory. Return None if /proc is restricted."""
    try:
        mounts = Path("/proc/self/mountinfo").read_text(errors="replace")
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
    except OSError:
        return None
    return compute_file_system_id(device, mounts, boot_id)


def compute_file_system_id(device: int, mounts: str, boot_id: str) -> str:
    """mounts is the content of mountinfo. A network file system has one id on all its hosts."""
    number = f"{os.major(device)}:{os.minor(device)}"
    identity = f"{boot_id} {number}"
    for line in mounts.splitlines():
        mount, _, origin = line.partition(" - ")
        kind, *source = origin.split(" ")[:2]
        if mount.split()[2:3] == [number] and any(name in kind for name in _NETWORK_TYPES):
            identity = " ".join(source)
    return hashlib.sha256(identity.encode()).hexdigest()[:16]
