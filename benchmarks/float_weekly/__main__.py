"""Run trials, each a list of overrides of Settings, and print one JSON line for each.

python -m benchmarks.float_weekly "weight_decay=0.25" "optimizer=adamw hidden_rate=0.004"

The held-out loss is the expectation over the true probability, in % above the Bayes loss.
"""

import argparse
import ast
import functools
import json
import math
import os
import time
from dataclasses import replace

import torch
from torch.nn import functional

from benchmarks.float_weekly.model import Encoder, Network
from benchmarks.float_weekly.settings import DEVICE, IS_CUDA, Settings, create_tensor
from benchmarks.float_weekly.source import SyntheticSource, derive_key

SAMPLE_COUNT = 40_000 * 65_536
CHUNK_ROW_COUNT = 1 << (19 if IS_CUDA else 11)
PILOT_RATES = {"optimizer": "adamw", "hidden_rate": 0.004, "input_rate": 0.008}

open_source = functools.cache(SyntheticSource)


def compute_keep_probabilities(predictions, labels, settings):
    ratios = (predictions - labels).abs_().div_(settings.threshold)
    return ratios.clamp_(settings.min_probability * 0.99, 1).log2_().ceil_().exp2_()


def estimate_capacity(source, batch_size, settings):
    """Return the static row count of the kept samples' buffers, which a CUDA graph needs."""
    targets, kept_count = source.held_out_targets, 0
    for label, frequencies in enumerate((1 - targets, targets)):
        shares = compute_keep_probabilities(targets, torch.full_like(targets, label), settings)
        kept_count += (shares * frequencies).mean().item() * batch_size
    return min(batch_size, int(1.1 * kept_count + 4 * math.sqrt(kept_count)) // 128 * 128 + 128)


class Trainer:
    def __init__(self, settings):
        self.source, self.settings = open_source(settings.data, settings.scale), settings
        batch_size = SAMPLE_COUNT // settings.scale // settings.step_count
        torch.manual_seed(settings.seed)
        self.encoder = Encoder(self.source, batch_size, settings)
        input_size = self.encoder.output_size
        prior_logit = self.source.labels[: 1 << 20].float().mean().logit().item()
        self.network = Network(input_size, settings.hidden_sizes, prior_logit, settings)
        self.pilot = None
        if settings.sampling == "pilot":
            pilot_settings = replace(Settings(), **PILOT_RATES)
            self.pilot = Network(input_size, settings.pilot_sizes, prior_logit, pilot_settings)
        self.next_index = create_tensor(derive_key(settings.seed) % len(self.source.labels))
        self.step_index, self.kept_count = create_tensor([0]), create_tensor(0)
        self.schedule = build_schedule(settings)
        self.step_arguments = (
            torch.arange(batch_size, device=DEVICE),
            create_tensor(1 / batch_size),
            estimate_capacity(self.source, batch_size, settings),
        )

    def predict_logits(self, network, indices, table):
        logits = []
        for chunk in indices.split(CHUNK_ROW_COUNT):
            inputs = self.encoder.encode_rows(self.source.get_rows(chunk.clone()), table)
            logits.append(network.run_forward(inputs)[0])
        return torch.cat(logits)

    def select_samples(self, probabilities, capacity):
        """Return the kept positions and their inverse-probability weights.

        Padding has the weight 0. Samples beyond capacity are dropped, and the others reweighted.
        """
        counts = (torch.rand_like(probabilities) < probabilities).cumsum(0)
        if not IS_CUDA:  # few distinct shapes, so that cached GEMM kernels are reused
            capacity = min(len(counts), int(counts[-1]) // 32 * 32 + 32)
        slots = torch.arange(capacity, device=DEVICE)
        is_used = slots < counts[-1]
        positions = torch.where(is_used, torch.searchsorted(counts, slots, right=True), slots)
        self.kept_count += counts[-1].clamp(max=len(slots))
        overflow_factor = (counts[-1] / len(slots)).clamp(min=1)
        return positions, is_used / probabilities[positions] * overflow_factor

    def run_step(self, batch_positions, inverse_batch_size, capacity):
        coefficients, table = self.schedule[self.step_index], self.encoder.build_table()
        indices = (batch_positions + self.next_index) % len(self.source.labels)
        labels = self.source.labels[indices].float()
        predictions = self.predict_logits(self.pilot or self.network, indices, table).sigmoid()
        probabilities = compute_keep_probabilities(predictions, labels, self.settings)
        positions, sample_weights = self.select_samples(probabilities, capacity)
        rows = self.source.get_rows(indices[positions])
        targets = labels[positions]
        kept_batch = self.encoder.encode_rows(rows, table), targets, sample_weights
        deltas = self.network.compute_gradients(*kept_batch) @ self.network.values[0]
        self.network.update_weights(inverse_batch_size, coefficients)
        self.encoder.apply_deltas(rows, table, deltas, inverse_batch_size, coefficients)
        if self.pilot:
            self.pilot.compute_gradients(*kept_batch)
            self.pilot.update_weights(inverse_batch_size, coefficients)
        self.next_index += len(batch_positions)
        self.step_index += 1

    def train_model(self):
        run_step = functools.partial(self.run_step, *self.step_arguments)
        run_step()
        if IS_CUDA and os.environ.get("CUDA_GRAPHS") != "0":
            graph = torch.cuda.CUDAGraph()
            with torch.cuda.graph(graph):
                run_step()
            run_step = graph.replay
        for _ in range(self.settings.step_count - 1):
            run_step()
        if IS_CUDA:
            torch.cuda.synchronize()

    def evaluate_model(self):
        indices, targets = self.source.held_out_indices, self.source.held_out_targets.double()
        table = self.encoder.build_table()

        def compute_loss(logits):
            return functional.binary_cross_entropy_with_logits(logits.double(), targets).item()

        logits = self.predict_logits(self.network, indices, table)
        inputs = self.encoder.encode_rows(self.source.get_rows(indices[:8192].clone()), table)
        activations = self.network.run_forward(inputs)[1][1:]
        bayes_loss = compute_loss(targets.logit(1e-12))
        return {
            "excess_percent": round(100 * (compute_loss(logits) / bayes_loss - 1), 4),
            "bayes_loss": round(bayes_loss, 6),
            "kept_share": round(self.kept_count.item() * self.settings.scale / SAMPLE_COUNT, 4),
            "active_shares": [round((x > 0).any(0).float().mean().item(), 3) for x in activations],
            "nonzero_shares": [round((x > 0).float().mean().item(), 3) for x in activations],
            "saturated_shares": [
                round((x >= 255 / 32).float().mean().item(), 5) for x in activations
            ],
            "decile_ratios": [  # predicted / true positives, by decile of the prediction
                round((logits[rows].sigmoid().sum() / targets[rows].sum()).item(), 3)
                for rows in logits.argsort().chunk(10)
            ],
        }


def build_schedule(settings):
    step_count = settings.step_count
    steps = torch.arange(1, step_count + 1, dtype=torch.float64, device=DEVICE)
    warmup_count = max(1, round(settings.warmup_share * step_count))
    decay = (step_count - steps + 1) / (step_count - warmup_count)
    factors = torch.minimum(steps / warmup_count, decay)
    corrections = (1 - settings.beta2**steps).sqrt() / (1 - settings.beta1**steps)
    betas = [torch.full_like(steps, beta) for beta in (settings.beta1, settings.beta2)]
    return torch.stack([factors, corrections, *betas], 1).float()


def parse_value(text):
    try:
        return ast.literal_eval(text)
    except (ValueError, SyntaxError):
        return text


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="+")
    torch.backends.cuda.matmul.allow_bf16_reduced_precision_reduction = False
    if IS_CUDA:
        torch._dynamo.config.recompile_limit = 64
        torch.fx.experimental._config.use_duck_shape = False
    for trial in parser.parse_args().trials:
        start_time = time.monotonic()
        pairs = (assignment.split("=") for assignment in trial.split())
        trainer = Trainer(Settings(**{name: parse_value(text) for name, text in pairs}))
        trainer.train_model()
        result = {"trial": trial} | trainer.evaluate_model()
        print(json.dumps(result | {"seconds": round(time.monotonic() - start_time)}), flush=True)


if __name__ == "__main__":
    main()
