"""A network's settings, tensors, bounds and initial weights: numerics.md and optimizer.md."""

import math
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import cached_property

import numpy as np

from tests.support.reference.data import list_dataset_ranges
from tests.support.reference.integers import derive_key, draw, extract_bits, round_shift

RATE_KEYS = [
    f"{prefix}learning_rate" for prefix in ("", "input_", "hidden_", "level_", "embedding_")
]


@dataclass(frozen=True)
class Tensor:
    name: str
    shape: tuple[int, int]
    kind: str  # weight, bias, increments, offsets, embedding or history
    compute_fraction: int = 28
    compute_limit: int = 2**31 - 1
    sum_fraction: int = 0
    layer: int | None = None  # The output layer has the index H.
    fan_in: int = 0

    @property
    def master_limit(self):
        return self.compute_limit << 28 - self.compute_fraction

    def round_masters(self, masters):
        return round_shift(masters, 28 - self.compute_fraction)

    def list_chunks(self):
        row_count, column_count = self.shape
        if self.kind == "embedding" or self.name.endswith("output.weight"):
            height, width = max(1, 65536 // column_count), 65536
        else:
            height, width = (1, 65536) if row_count == 1 else (256, 256)
        rows, columns = range(0, row_count, height), range(0, column_count, width)
        return [
            np.s_[row : row + height, column : column + width] for row in rows for column in columns
        ]


@dataclass(frozen=True)
class Model:
    job: dict  # The content of job.json.
    is_pilot: bool = False

    @property
    def prefix(self):
        return "pilot." if self.is_pilot else ""

    @property
    def version(self):
        return self.job["numerics_version"]

    @property
    def hidden_sizes(self):
        return self.job["model"]["hidden_sizes"]

    @property
    def numeric_count(self):
        return self.job["data"]["numeric_column_count"]

    @property
    def channel_count(self):
        return self.job["model"].get("level_table_width", 2)

    def get_fraction(self, section, key, default=0):
        return Fraction(self.job[section].get(key, default))

    @cached_property
    def input_columns(self):
        """The column of each input of layer 0."""
        sizes = [self.channel_count] * self.numeric_count + self.job["model"]["embedding_sizes"]
        return np.repeat(np.arange(len(sizes)), sizes)

    @cached_property
    def is_input_selected(self):
        selection = [column["index"] for column in self.job["model"].get("columns", [])]
        return np.isin(self.input_columns, selection or self.input_columns)

    @cached_property
    def counts(self):
        """The totals of the included records."""
        data = self.job["data"]
        included_count = data["record_count"] - sum(
            stop - start for start, stop in list_dataset_ranges(data)
        )
        return self.job.get("training_counts", data | {"record_count": included_count})

    @property
    def targets(self):
        return self.counts.get("targets", [self.counts])

    @property
    def epoch_size(self):
        return self.job.get("training_counts", self.job["data"])["record_count"]

    @cached_property
    def mean_weight_bits(self):
        """`w` of version 2."""
        if "weight_sums" not in self.targets[0]:
            return 0
        weight_sum = sum(sum(target["weight_sums"]) for target in self.targets)
        return (
            weight_sum // max(sum(target["record_count"] for target in self.targets), 1)
        ).bit_length() - 9

    @property
    def weight_shift(self):
        return max(0, self.mean_weight_bits) if self.version == 3 else 0

    @property
    def max_exponent(self):
        size_bits = (self.job["global_batch_size"] * self.hidden_sizes[0] - 1).bit_length()
        exponent = 43 + self.tensors["hidden.0.weight"].compute_fraction - size_bits
        return min(max(exponent, 12), 18) if self.version == 3 else 12

    @cached_property
    def thresholds(self):
        limit = math.floor(self.get_fraction("optimizer", "sampling_threshold", "0.375") * 2**14)
        thresholds = []
        for target in self.targets:
            class_counts = (
                target["record_count"] - target["positive_count"],
                target["positive_count"],
            )
            power = (
                2**40
                * self.job["global_batch_size"]
                * min(class_counts)
                // self.counts["record_count"]
            )
            unit = 0 if target.get("is_fraction") else min(math.isqrt(math.isqrt(power)), limit)
            weight = 1 if self.job["data"]["has_weights"] else 256
            if "weight_sums" in target:
                weight = min(
                    total // max(count, 1)
                    for total, count in zip(target["weight_sums"], class_counts, strict=True)
                )
            thresholds.append(unit * weight // 256 >> self.weight_shift)
        return np.array(thresholds)

    def is_residual(self, layer):
        sizes = self.hidden_sizes
        return self.job["model"]["residual"] and layer > 0 and sizes[layer] == sizes[layer - 1]

    def get_layer_name(self, layer):
        return f"hidden.{layer}" if layer < len(self.hidden_sizes) else "output"

    @cached_property
    def tensors(self):
        """The tensors by name in canonical order, without those of a pilot."""
        tensors, width, fan_in = [], len(self.input_columns), int(self.is_input_selected.sum())
        for layer, size in enumerate([*self.hidden_sizes, len(self.targets)]):
            name, half_bits = self.get_layer_name(layer), (fan_in.bit_length() - 1) // 2
            formats = (
                (half_bits + 12, 32639, 19)
                if name == "output"
                else (half_bits + 4, 127, 17 + (layer == 0))
            )
            tensors.append(
                Tensor(f"{name}.weight", (size, width), "weight", *formats, layer, fan_in)
            )
            tensors.append(
                Tensor(
                    f"{name}.bias", (1, size), "bias", sum_fraction=14 if name == "output" else 12
                )
            )
            width = fan_in = size
        if self.version > 1 and self.numeric_count:
            tensors.append(
                Tensor(
                    "levels.increments",
                    (self.numeric_count, 33 * self.channel_count),
                    "increments",
                    7,
                    127,
                    17,
                )
            )
            tensors.append(
                Tensor("levels.offsets", (self.numeric_count, 256), "offsets", 7, 127, 14)
            )
        shapes = zip(
            self.job["data"]["categorical_cardinalities"],
            self.job["model"]["embedding_sizes"],
            strict=True,
        )
        tensors += [
            Tensor(f"embedding.{index}", shape, "embedding", 6, 127, 12)
            for index, shape in enumerate(shapes)
        ]
        return {tensor.name: tensor for tensor in tensors}

    def derive_pilot(self):
        """Return the model of the pilot job, or None without forward sampling."""
        data, model, optimizer = self.job["data"], self.job["model"], self.job["optimizer"]
        if not optimizer.get("forward_sampling"):
            return None
        pilot = optimizer["pilot"]
        row_counts = [
            min(cardinality, pilot["max_row_count"])
            for cardinality in data["categorical_cardinalities"]
        ]
        model = {
            "hidden_sizes": pilot["hidden_sizes"],
            "residual": False,
            "columns": model.get("columns", []),
        }
        model["embedding_sizes"] = [pilot["embedding_size"]] * len(row_counts)
        optimizer = (
            optimizer
            | dict.fromkeys(RATE_KEYS, pilot["learning_rate"])
            | {"backward_sampling": False}
        )
        optimizer |= {
            "algorithm": "adamw",
            "beta1": "0.875",
            "weight_decay": "0.125",
            "input_epsilon": "0",
        }
        sections = {
            "data": data | {"categorical_cardinalities": row_counts},
            "model": model,
            "optimizer": optimizer,
        }
        return replace(self, job=self.job | sections, is_pilot=True)

    @cached_property
    def constraints(self):
        """The sign of each constrained column, by its index in column order."""
        items = sorted(self.job["model"].get("monotonic", []), key=lambda item: item["index"])
        return {item["index"]: 1 if item["direction"] == "increasing" else -1 for item in items}

    def _list_input_signs(self, layer):
        if layer == 0:
            return np.array([self.constraints.get(column, 0) for column in self.input_columns])
        units = np.arange(size := self.hidden_sizes[layer - 1])
        return (1 - units % 2 * 2) * (units < min(size - size // 4, 256)) * bool(self.constraints)

    def _get_logit_sign(self, target):
        names = self.job["model"].get("monotonic_targets", [])
        if "targets" not in self.counts or target.get("event", target.get("name")) in names:
            return 1
        has_event = any(other.get("event") in names for other in self.targets)
        return -1 if has_event and "event" in target else 0

    def _list_weight_signs(self, layer):
        """Return for each weight whether its input has a sign, and the product of the signs."""
        input_signs = self._list_input_signs(layer)
        if layer < len(self.hidden_sizes):
            products = np.outer(self._list_input_signs(layer + 1), input_signs)
            return np.broadcast_to(input_signs != 0, products.shape), products
        products = np.outer([self._get_logit_sign(target) for target in self.targets], input_signs)
        return products != 0, products

    @cached_property
    def bounds(self):
        """The minimum and the maximum of each master, by tensor name."""
        return {name: self._compute_bounds(tensor) for name, tensor in self.tensors.items()}

    def _compute_bounds(self, tensor):
        minimum, maximum = (
            np.full(tensor.shape, -tensor.master_limit),
            np.full(tensor.shape, tensor.master_limit),
        )
        constrained_columns = list(self.constraints)
        if tensor.kind == "weight":
            has_sign, products = self._list_weight_signs(tensor.layer)
            minimum[has_sign & (products >= 0)] = 0
            maximum[has_sign & (products <= 0)] = 0
            if tensor.layer == 0:
                minimum[:, ~self.is_input_selected] = maximum[:, ~self.is_input_selected] = 0
        elif tensor.kind == "increments":
            minimum[constrained_columns, : 32 * self.channel_count] = 0
            minimum[constrained_columns, : 32 * self.channel_count : self.channel_count] = -(2**25)
        elif tensor.kind == "offsets":
            minimum[constrained_columns] = maximum[constrained_columns] = 0
        return minimum, maximum

    def initialize_masters(self):
        tensors = enumerate(self.tensors.values())
        return {
            tensor.name: np.clip(self._draw_masters(k, tensor), *self.bounds[tensor.name])
            for k, tensor in tensors
        }

    def _draw_masters(self, tensor_index, tensor):
        def draw_uniform(bound):
            words = draw(
                derive_key(self.job["seed"], 1, tensor_index), np.arange(math.prod(tensor.shape))
            )
            return (extract_bits(words, 32, 32) * 2 * bound >> 32).reshape(tensor.shape) - bound

        def compute_log(count):
            return ((count + 1) ** 256).bit_length()

        if tensor.kind == "embedding":
            return draw_uniform(1 << 24 if self.version == 1 else 1 << 25)
        if tensor.name == "output.bias":
            has_matrix = "targets" in self.counts
            counts = [
                (t["positive_count"], t["record_count"] if has_matrix else self.epoch_size)
                for t in self.targets
            ]
            return 726817 * np.array(
                [
                    [
                        compute_log(positives) - compute_log(count - positives)
                        for positives, count in counts
                    ]
                ]
            )
        if tensor.kind != "weight":
            return np.zeros(tensor.shape, np.int64)
        is_residual, variance_bits = self.job["model"]["residual"], 56
        if self.version > 1 and tensor.layer > 0:
            variance_bits = 52 if tensor.name == "output.weight" else 56 if is_residual else 57
        bound = math.isqrt((3 << variance_bits) // tensor.fan_in)
        draws = draw_uniform(bound)
        if not self.constraints:
            return draws
        if tensor.layer == 0:
            unit_columns = np.array(list(self.constraints))[
                np.arange(len(draws)) // 2 % len(self.constraints)
            ]
            magnitudes = 4 * abs(draws) * (unit_columns[:, None] == self.input_columns)
        else:
            magnitudes = (
                abs(draws)
                * min(
                    bound,
                    2 ** (28 if is_residual else 30)
                    // np.count_nonzero(self._list_input_signs(tensor.layer)),
                )
                // bound
            )
        has_sign, products = self._list_weight_signs(tensor.layer)
        return np.where(has_sign, products * magnitudes, draws)
