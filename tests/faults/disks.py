"""Reads a stopped machine's data directory with its own parser of the documented formats."""

import hashlib
import json
import struct
import zlib

CHUNK_VALUE_COUNT = 65_536
_INDEX_ROW = struct.Struct("<QQ32s")
_TRAILER = struct.Struct("<I32s8s")


def inspect_disk(machine, directory, zone=None):
    """Return the commit record and the intact chunks in directory, as JSON values."""
    disk = {"machine": machine, "zone": zone, "disk_id": None, "record": None}
    try:
        state = json.loads((directory / "history/state.json").read_bytes())["state"]
        disk["disk_id"] = state["disk_id"]
        if state["record"] is not None:
            job = json.loads(_read_blob(directory, state["job"]))
            disk["ledger_sha256"] = _hash_bytes(_read_blob(directory, state["ledger"])).hex()
            disk["tensors"] = list(_list_tensors(job))
            disk["record"] = state["record"]
    except (OSError, ValueError) as error:
        disk["error"] = repr(error)
    step_directories = sorted(directory.glob("checkpoints/step-*"))
    disk["checkpoints"] = [_inspect_checkpoint(path) for path in step_directories]
    return disk


def inspect_bundle(directory):
    """Return the hashes of each checkpoint, from its bytes. Raise if a file is not as listed."""
    for line in (directory / "SHA256SUMS").read_text().splitlines():
        expected_hash, name = line.split(maxsplit=1)
        if _hash_bytes((directory / name).read_bytes()).hex() != expected_hash:
            raise ValueError(f"{name} differs from SHA256SUMS")
    summary = json.loads((directory / "bundle.json").read_bytes())
    tensors = list(_list_tensors(json.loads((directory / "job.json").read_bytes())))
    checkpoints = []
    for item in summary["checkpoints"]:
        content = _inspect_checkpoint(directory / f"checkpoints/step-{item['step']:09d}")
        manifest = enumerate(content["manifests"][item["manifest_hash"]])
        digests = [content["chunks"][f"{index}:{state_hash}"] for index, state_hash in manifest]
        checkpoints.append(item | {"weights_hash": combine_chunk_digests(tensors, digests)})
    return {"run_id": summary["run_id"], "checkpoints": checkpoints}


def read_event_log(coordinator_directory):
    content = (coordinator_directory / "events.jsonl").read_bytes()
    return [json.loads(line) for line in content[: content.rfind(b"\n") + 1].splitlines()]


def list_events(cluster, name):
    events = read_event_log(cluster.get_directory("coordinator-0"))
    return [event for event in events if event["event"] == name]


def assert_no_worker_errors(coordinator_directory):
    """A recovery hides a wrong checksum or an exception from readers, so read the event log."""
    events = read_event_log(coordinator_directory)
    reasons = [event["reason"] for event in events if event["event"] == "generation_ended"]
    assert not [reason for reason in reasons if reason.endswith((": error", "inconsistent"))]
    assert "check_failed" not in [event["event"] for event in events]


def combine_chunk_digests(tensors, chunk_digests):
    """Return the weights hash of hashes.md from the hexadecimal digests of all chunks."""
    digests, tensor_digests = map(bytes.fromhex, chunk_digests), []
    for name, row_count, column_count, chunk_count in tensors:
        header = name.encode() + b"\0" + struct.pack("<QQ", row_count, column_count)
        body = b"".join(next(digests, b"") for _ in range(chunk_count))
        tensor_digests.append(_hash_bytes(header + body))
    return _hash_bytes(b"".join(tensor_digests)).hex()


def _hash_bytes(content):
    return hashlib.sha256(content).digest()


def _read_blob(directory, blob):
    content = (directory / "history" / blob["name"]).read_bytes()[: blob["byte_count"]]
    if zlib.crc32(content) != blob["checksum"]:
        raise ValueError(f"{blob['name']} does not match its checksum")
    return content


def _list_tensors(job):
    """Yield the name, row count, column count and chunk count of each tensor."""
    data, model = job["data"], job["model"]
    numeric_count, table_width = data["numeric_column_count"], model.get("level_table_width")
    fan_in = (table_width or 2) * numeric_count + sum(model["embedding_sizes"])
    layers = [(f"hidden.{index}", size) for index, size in enumerate(model["hidden_sizes"])]
    for layer, fan_out in [*layers, ("output", 1)]:
        for kind, rows, columns in (("weight", fan_out, fan_in), ("bias", 1, fan_out)):
            height, width = (1, CHUNK_VALUE_COUNT) if rows == 1 else (256, 256)
            yield f"{layer}.{kind}", rows, columns, -(-rows // height) * -(-columns // width)
        fan_in = fan_out
    if table_width and numeric_count:
        for kind, columns in (("increments", 33 * table_width), ("offsets", 256)):
            yield f"levels.{kind}", numeric_count, columns, -(-numeric_count // 256)
    if pilot := job["optimizer"].get("pilot"):
        yield from _list_pilot_tensors(data, pilot)
    tables = zip(data["categorical_cardinalities"], model["embedding_sizes"], strict=True)
    for index, (rows, columns) in enumerate(tables):
        yield f"embedding.{index}", rows, columns, -(-rows // (CHUNK_VALUE_COUNT // columns))


def _list_pilot_tensors(data, pilot):
    counts = [min(count, pilot["max_row_count"]) for count in data["categorical_cardinalities"]]
    sizes = {"embedding_sizes": [pilot["embedding_size"]] * len(counts), "level_table_width": 2}
    data, byte_count = data | {"categorical_cardinalities": counts}, 0
    for name, *shape in _list_tensors({"data": data, "model": pilot | sizes, "optimizer": {}}):
        yield f"pilot.{name}", *shape
        width = 4 if name.endswith("bias") else 2 if name == "output.weight" else 1
        byte_count += shape[0] * shape[1] * width
    value_count = 2 * -(-byte_count // 4)
    yield "pilot.history", 1, value_count, -(-value_count // CHUNK_VALUE_COUNT)


def _inspect_checkpoint(directory):
    manifests = (path.read_bytes() for path in directory.glob("*.manifest"))
    return {
        "step": int(directory.name.removeprefix("step-")),
        "manifests": {
            _hash_bytes(manifest).hex(): manifest.hex(" ", 32).split() for manifest in manifests
        },
        # Keyed by the hash of the bytes that are really there, so a damaged copy matches nothing.
        "chunks": {
            f"{index}:{_hash_bytes(state).hex()}": _digest_weights(state[: len(state) // 2])
            for path in directory.glob("*.chunks")
            for index, state in _read_chunks(path.read_bytes())
        },
    }


def list_intact_chunks(directory):
    """Return the index and the actual hash of each chunk in the directory of a step."""
    chunks = (
        item for path in directory.glob("*.chunks") for item in _read_chunks(path.read_bytes())
    )
    return {(index, _hash_bytes(state)) for index, state in chunks}


def _read_chunks(content):
    if len(content) < _TRAILER.size:
        return
    row_count, index_hash, magic = _TRAILER.unpack(content[-_TRAILER.size :])
    index = content[-_TRAILER.size - row_count * _INDEX_ROW.size : -_TRAILER.size]
    if magic != b"EXRCHNK1" or _hash_bytes(index) != index_hash:
        return
    offset = 0
    for chunk_index, byte_count, _ in _INDEX_ROW.iter_unpack(index):
        yield chunk_index, content[offset : offset + byte_count]
        offset += byte_count


def _digest_weights(level):
    while True:
        level += bytes(-len(level) % 512)
        level = b"".join(_hash_bytes(level[at : at + 512]) for at in range(0, len(level), 512))
        if len(level) <= 32:
            return level.hex()
