"""A whole run and its ledger: docs/reference/{numerics,hashes,run-formats}.md."""

import hashlib
import json
import struct
from dataclasses import replace

import numpy as np

from tests.support.reference.data import (
    MASKED,
    find_first_excluded_steps,
    hash_samples,
    iterate_batches,
    list_dataset_ranges,
    list_excluded_ranges,
)
from tests.support.reference.integers import compute_digest
from tests.support.reference.model import Model, Tensor
from tests.support.reference.optimizer import update_tensor
from tests.support.reference.passes import choose_records, run_forward, run_samples


def hash_json(value):
    return hashlib.sha256(
        json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()
    ).hexdigest()


def hash_chunk(data):
    while True:
        data += bytes(-len(data) % 512)
        data = b"".join(
            hashlib.sha256(data[start : start + 512]).digest() for start in range(0, len(data), 512)
        )
        if len(data) == 32:
            return data


def hash_tensor(tensor, masters):
    chunk_digests = b"".join(
        hash_chunk(masters[chunk].astype("<i4").tobytes()) for chunk in tensor.list_chunks()
    )
    return hashlib.sha256(
        tensor.name.encode() + b"\0" + struct.pack("<QQ", *tensor.shape) + chunk_digests
    ).digest()


def _get_packed_type(tensor):
    return np.dtype(
        "<i4" if tensor.kind == "bias" else "<i2" if tensor.name == "output.weight" else "i1"
    )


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


def _check_totals(model, records):
    """Recompute the totals that the job of a dataset stores."""
    included = records.select_rows(find_first_excluded_steps(model.job) > 1)
    assert model.counts["record_count"] == len(included.weights)
    for values, target in zip(included.targets.T, model.targets, strict=True):
        weights, values = included.weights[values != MASKED], values[values != MASKED]
        assert (target["record_count"], target["positive_count"]) == (
            len(values),
            values.sum() >> 15,
        )
        if model.job["data"]["has_weights"]:
            positive_weight = weights @ values >> 15
            assert target["weight_sums"] == [weights.sum() - positive_weight, positive_weight]


def _hash_settings(job):
    data = {key: value for key, value in job["data"].items() if key != "excluded_records"}
    return hash_json(
        job
        | {"exclusions": [], "data": data | {"excluded_ranges": list_dataset_ranges(job["data"])}}
    )


class ReferenceRun:
    """Trains `job`, the content of job.json. A warm start needs its `parent_masters` by name."""

    def __init__(self, job, parent_masters=None):
        self.job, self.step, self.model = job, 0, Model(job)
        self.pilot = self.model.derive_pilot()
        self.masters, self.tensors = (
            self.model.initialize_masters(),
            list(self.model.tensors.values()),
        )
        if self.pilot:
            self.masters |= {
                f"pilot.{name}": masters
                for name, masters in self.pilot.initialize_masters().items()
            }
            history = self.masters["pilot.history"] = np.tile(
                pack_pilot(self.pilot, self._round_masters(self.pilot)), 2
            )
            pilot_tensors = [
                replace(tensor, name=f"pilot.{name}") for name, tensor in self.pilot.tensors.items()
            ]
            index = sum(tensor.kind != "embedding" for tensor in self.tensors)
            self.tensors[index:index] = [
                *pilot_tensors,
                Tensor("pilot.history", history.shape, "history"),
            ]
        if parent_masters:
            self._copy_masters(parent_masters)
        self.moments = {name: np.zeros_like(masters) for name, masters in self.masters.items()}

    def _copy_masters(self, parent_masters):
        """The parent must have the same vocabularies."""

        def get_pilot_shapes(masters):
            return {
                name: values.shape for name, values in masters.items() if name.startswith("pilot.")
            }

        keeps_pilot = get_pilot_shapes(parent_masters) == get_pilot_shapes(self.masters)
        parent_targets = np.array(self.job["model"].get("parent_targets", []), np.int64)
        for name, masters in self.masters.items():
            if name.startswith("output.") and len(parent_targets):
                is_bias = name == "output.bias"
                rows = (parent_masters[name].T if is_bias else parent_masters[name])[parent_targets]
                new_rows = masters.T if is_bias else 0
                masters.flat = np.where(parent_targets[:, None] >= 0, rows, new_rows)
            elif not name.startswith("pilot.") or (keeps_pilot and not len(parent_targets)):
                masters[:] = parent_masters[name]

    def _round_masters(self, model):
        return {
            name: tensor.round_masters(self.masters[model.prefix + name])
            for name, tensor in model.tensors.items()
        }

    def apply_totals(self, step, totals, model=None):
        """Update one network, and return its `weight_constraint` count."""
        model = model or self.model
        return sum(
            update_tensor(
                model,
                tensor,
                step,
                self.masters[model.prefix + name],
                self.moments[model.prefix + name],
                values,
            )
            for (name, tensor), values in zip(model.tensors.items(), totals, strict=True)
        )

    def run_step(self, records):
        """Apply the next step to its batch. Return the loss and the counters of its entry."""
        self.step += 1
        step, pilot, positions = self.step, self.pilot, np.arange(len(records.weights))
        if pilot:
            older, newer = np.hsplit(self.masters["pilot.history"], 2)
            pilot_errors = run_forward(
                pilot, unpack_pilot(pilot, older), records, positions, step
            ).errors
            positions, sample_weights = choose_records(self.model, pilot_errors, records, step)
            records = replace(records.select_rows(positions), weights=sample_weights)
        sums, constrained_count = (
            run_samples(self.model, self._round_masters(self.model), records, positions, step),
            0,
        )
        if pilot:
            weights = self._round_masters(pilot)
            self.masters["pilot.history"] = np.hstack([newer, pack_pilot(pilot, weights)])
            constrained_count = self.apply_totals(
                step, run_samples(pilot, weights, records, positions, step).totals, pilot
            )
        constrained_count += self.apply_totals(step, sums.totals)
        fields = {"loss": sums.loss_sum / (self.job["global_batch_size"] << 20)}
        fields["bound_counts"] = sums.bound_counts | {"weight_constraint": constrained_count}
        if pilot or self.job["optimizer"].get("backward_sampling"):
            fields["backward_count"] = len(sums.kept_positions)
            fields["backward_digest"] = f"{compute_digest(sums.kept_positions):016x}"
        return fields

    def compute_hashes(self):
        digests = [hash_tensor(tensor, self.masters[tensor.name]) for tensor in self.tensors]
        return {
            "weights_hash": hashlib.sha256(b"".join(digests)).hexdigest(),
            "tensor_hashes": [digest.hex()[:8] for digest in digests],
        }

    def _complete_entry(self, fields, previous_chain_hash):
        fields |= self.compute_hashes() | {"step": self.step, "chain_hash": previous_chain_hash}
        return fields | {"chain_hash": hash_json(fields)}

    def iterate_ledger(self, records):
        """Yield the entries from step 0 on, or raise StepOverflowError. `records` are all."""
        if not self.job["synthetic"]:
            _check_totals(self.model, records)
        fields = {
            "samples_hash": hashlib.sha256().hexdigest(),
            "sample_count": 0,
            "data_cursor": 0,
            "loss": 0.0,
        }
        fields |= {"bound_counts": {}, "job_input_hash": _hash_settings(self.job)}
        yield (entry := self._complete_entry(fields, ""))
        for indices, cursor in iterate_batches(self.job):
            fields = self.run_step(records.select_rows(indices))
            exclusions = [
                exclusion
                for exclusion in self.job["exclusions"]
                if exclusion["from_step"] == self.step
            ]
            pairs = sorted(
                {
                    tuple(pair)
                    for exclusion in exclusions
                    for pair in list_excluded_ranges(exclusion)
                }
            )
            fields |= {
                "samples_hash": hash_samples(indices),
                "sample_count": len(indices),
                "data_cursor": cursor,
            }
            fields["job_input_hash"] = hash_json(pairs) if pairs else ""
            yield (entry := self._complete_entry(fields, entry["chain_hash"]))

    def compute_manifest(self):
        """Return the manifest of the current step's checkpoint, which covers the moments."""
        return b"".join(
            hashlib.sha256(
                np.array(
                    [self.masters[tensor.name][chunk], self.moments[tensor.name][chunk]],
                    "<i4",
                    order="C",
                )
            ).digest()
            for tensor in self.tensors
            for chunk in tensor.list_chunks()
        )
