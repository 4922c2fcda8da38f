"""The ways in which a collective ends without a result."""

import errno
from collections.abc import Sequence


def is_resource_error(error: OSError) -> bool:
    """Return whether this machine lacks descriptors or memory, which is not a peer's fault."""
    return error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS)


class MalformedFrame(ValueError):
    """A payload does not follow the wire format."""


class RingError(Exception):
    """The generation is over, and the step in flight must be discarded."""


class LinkError(RingError):
    """The link to or from peer_rank failed.

    is_silent is true if the link was silent or could not be opened. Otherwise the peer
    closed it or broke the protocol, which says nothing about the network between the two.
    """

    def __init__(self, peer_rank: int, reason: str = "closed", is_silent: bool = False):
        super().__init__(f"the link with rank {peer_rank} failed: {reason}")
        self.peer_rank = peer_rank
        self.is_silent = is_silent


class RingAborted(RingError):
    """This worker called abort() or close(), or a peer left the generation on purpose."""


class ChecksumError(RingError):
    """Data was lost, doubled or corrupted between its producers and its consumers.

    suspect_ranks has the workers whose values are known to be wrong, if any.
    """

    def __init__(self, message: str, suspect_ranks: Sequence[int] = ()):
        super().__init__(message)
        self.suspect_ranks = tuple(suspect_ranks)
