"""Messages between a worker and the leading coordinator. network/fragments.py frames them."""

# ruff: noqa: F403, F405
import msgspec

from exactring.cluster.protocol.base import *
from exactring.cluster.protocol.coordinator_messages import *
from exactring.cluster.protocol.machine_messages import *
from exactring.cluster.protocol.worker_messages import *
from exactring.storage.directories.machine_record import Peer as Peer

encode_message = msgspec.msgpack.encode
# The decoders raise one of DECODE_ERRORS for a malformed message.
decode_coordinator_message = msgspec.msgpack.Decoder(CoordinatorMessage).decode
decode_worker_message = msgspec.msgpack.Decoder(WorkerMessage).decode
decode_plan = msgspec.msgpack.Decoder(Plan).decode
