"""A whole run and its ledger: docs/reference/{numerics,hashes,run-formats}.md."""

import hashlib
import json
import struct
from dataclasses import replace

import numpy as np

from .integers import compute_digest
from .model import Model, TargetTotals, Tensor
from .optimizer import update_tensor
from .passes import choose_records, run_backward, run_forward, sample_backward
from .records import (
    MASKED,
    find_first_excluded_steps,
    generate_records,
    hash_samples,
    iterate_batches,
    list_excluded_ranges,
    read_dataset,
)


def hash_json(value):
    return hashlib.sha256(json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()).hexdigest()


def hash_chunk(data):
    while True:
        data += bytes(-len(data) % 512)
        data = b"".join(hashlib.sha256(data[start : start + 512]).digest() for start in range(0, len(data), 512))
        if len(data) == 32:
            return data


def hash_tensor(tensor, masters):
    chunk_digests = b"".join(hash_chunk(masters[chunk].astype("<i4").tobytes()) for chunk in tensor.list_chunks())
    return hashlib.sha256(tensor.name.encode() + b"\0" + struct.pack("<QQ", *tensor.shape) + chunk_digests).digest()


def _get_packed_type(tensor):
    return np.dtype("<i4" if tensor.kind == "bias" else "<i2" if tensor.name == "output.weight" else "i1")


def pack_pilot(pilot, weights):
    content = b"".join(
        weights[name][chunk].astype(_get_packed_type(tensor)).tobytes()
        for name, tensor in pilot.tensors.items()
        for chunk in tensor.list_chunks()
    )
    return np.frombuffer(content + bytes(-len(content) % 4), "<i4").astype(np.int64)[None]


def unpack_pilot(pilot, values):
    content, offset = values.astype("<i4").tobytes(), 0
    weights = {name: np.empty(tensor.shape, np.int64) for name, tensor in pilot.tensors.items()}
    for name, tensor in pilot.tensors.items():
        for chunk in tensor.list_chunks():
            view = weights[name][chunk]
            packed = np.frombuffer(content, _get_packed_type(tensor), view.size, offset)
            view[:], offset = packed.reshape(view.shape), offset + packed.nbytes
    return weights


def _sum_targets(records, kinds):
    for values, kind in zip(records.targets.T, kinds, strict=True):
        weights, values = records.weights[values != MASKED], values[values != MASKED]
        yield TargetTotals(kind, len(values), int(values.sum()) >> 15, int(weights.sum()), int(weights @ values) >> 15)


class ReferenceRun:
    """Trains `job`, the content of a bundle's job.json. `parent_masters` are the tensors of a warm start's bundle."""

    def __init__(self, job, dataset_directory=None, parent_masters=None):
        self.job = job
        if dataset_directory:
            self.records, kinds = read_dataset(dataset_directory)
            included = self.records.select_rows(find_first_excluded_steps(job) > 1)
            self.model = Model(job, tuple(_sum_targets(included, kinds)), len(included.weights))
        else:
            self.records = generate_records(job["synthetic"], job["numerics_version"])
            count, positives = job["data"]["record_count"], job["data"]["positive_count"]
            self.model = Model(job, (TargetTotals("binary", count, positives, 256 * count, 256 * positives),), count)
        self.pilot = self.model.derive_pilot()
        self.masters, tensors = self.model.initialize_masters(), list(self.model.tensors.values())
        if self.pilot:
            self.masters |= {f"pilot.{name}": masters for name, masters in self.pilot.initialize_masters().items()}
            history = self.masters["pilot.history"] = np.tile(pack_pilot(self.pilot, self._round_masters(self.pilot)), 2)
            pilot_tensors = [replace(tensor, name=f"pilot.{name}") for name, tensor in self.pilot.tensors.items()]
            index = sum(tensor.kind != "embedding" for tensor in tensors)
            tensors[index:index] = [*pilot_tensors, Tensor("pilot.history", history.shape, "history")]
        self.tensors = tensors
        if parent_masters:
            self._copy_masters(parent_masters)
        self.moments = {name: np.zeros_like(masters) for name, masters in self.masters.items()}

    def _copy_masters(self, parent_masters):
        def get_pilot_shapes(masters):
            return {name: values.shape for name, values in masters.items() if name.startswith("pilot.")}

        keeps_pilot = get_pilot_shapes(parent_masters) == get_pilot_shapes(self.masters)
        for name in self.masters:
            if keeps_pilot or not name.startswith("pilot."):
                self.masters[name] = parent_masters[name].astype(np.int64)

    def _round_masters(self, model):
        prefix = "pilot." * model.is_pilot
        return {name: tensor.round_masters(self.masters[prefix + name]) for name, tensor in model.tensors.items()}

    def _run_step(self, step, records):
        """Applies the step, and returns its fields of the ledger."""
        model, pilot, positions = self.model, self.pilot, np.arange(len(records.weights))
        if pilot:
            older, newer = np.hsplit(self.masters["pilot.history"], 2)
            pilot_errors = run_forward(pilot, unpack_pilot(pilot, older), records, positions, step).errors
            positions, sample_weights = choose_records(model, pilot_errors, records, step)
            records = replace(records.select_rows(positions), weights=sample_weights)

        operands = (model, self._round_masters(model), records, positions, step)
        forward = run_forward(*operands)
        is_kept, errors = np.ones(len(positions), bool), forward.errors
        if has_backward_sampling := self.job["optimizer"].get("backward_sampling"):
            is_kept, errors = sample_backward(model, errors, positions, step)
        networks = [(model, run_backward(*operands, forward, errors))]
        if pilot:
            operands = (pilot, self._round_masters(pilot), records, positions, step)
            pilot_forward = run_forward(*operands)
            networks.append((pilot, run_backward(*operands, pilot_forward, pilot_forward.errors)))
            self.masters["pilot.history"] = np.hstack([newer, pack_pilot(pilot, operands[1])])

        counts = {f"hidden.{layer}.activation": int((y == 255).sum()) for layer, y in enumerate(forward.activations[1:])}
        counts |= {"output.logit": int((abs(forward.logits) > 3072).sum()), "weight_constraint": 0}
        for network, sums in networks:
            for name, tensor in network.tensors.items():
                state = (values["pilot." * network.is_pilot + name] for values in (self.masters, self.moments))
                counts["weight_constraint"] += update_tensor(network, tensor, step, *state, sums[name])
        fields = {"loss": int(forward.losses.sum()) / (self.job["global_batch_size"] << 20), "bound_counts": counts}
        if pilot or has_backward_sampling:
            fields |= {"backward_count": int(is_kept.sum()), "backward_digest": f"{compute_digest(positions[is_kept]):016x}"}
        return fields

    def _complete_entry(self, fields, previous_chain_hash):
        digests = [hash_tensor(tensor, self.masters[tensor.name]) for tensor in self.tensors]
        fields |= {"weights_hash": hashlib.sha256(b"".join(digests)).hexdigest()}
        fields |= {"tensor_hashes": [digest.hex()[:8] for digest in digests], "chain_hash": previous_chain_hash}
        return fields | {"chain_hash": hash_json(fields)}

    def iterate_ledger(self):
        """Yields the entries from step 0 on, and raises StepOverflowError in place of an overflowing step's."""
        fields = {"step": 0, "samples_hash": hashlib.sha256().hexdigest(), "sample_count": 0, "data_cursor": 0, "loss": 0.0}
        fields |= {"bound_counts": {}, "job_input_hash": hash_json(self.job | {"exclusions": []})}
        yield (entry := self._complete_entry(fields, ""))
        for step, (indices, cursor) in enumerate(iterate_batches(self.job), 1):
            exclusions = [exclusion for exclusion in self.job["exclusions"] if exclusion["from_step"] == step]
            pairs = sorted({tuple(pair) for exclusion in exclusions for pair in list_excluded_ranges(exclusion)})
            fields = {"step": step, "samples_hash": hash_samples(indices), "sample_count": len(indices), "data_cursor": cursor}
            fields |= {"job_input_hash": hash_json(pairs) if pairs else ""}
            fields |= self._run_step(step, self.records.select_rows(indices))
            yield (entry := self._complete_entry(fields, entry["chain_hash"]))

    def compute_manifest(self):
        """Returns the manifest of a checkpoint of the current step, which also covers the moments."""
        return b"".join(
            hashlib.sha256(np.array([self.masters[tensor.name][chunk], self.moments[tensor.name][chunk]], "<i4", order="C")).digest()
            for tensor in self.tensors
            for chunk in tensor.list_chunks()
        )
