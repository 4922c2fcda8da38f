# How each command scales

**Problem.** A command that is quick on a demonstration can be unusable on the weekly job. Three dimensions
grow independently: rows, ledger length and parameters.

**Measurement.** `python -m benchmarks.commands DIRECTORY`. The small case has 20,000 rows of 42 columns, 400
steps, 0.45M parameters and four checkpoints; each other column multiplies one of these by a hundred. `replay`
runs one step, so it shows the fixed cost. Median of three and peak memory of the largest process, on 8 cores of
a shared AMD EPYC host with a load average of 14 to 43: differences below a second are noise.

| Command | small | 100x rows | 100x steps | 100x parameters |
|---|---|---|---|---|
| `--help` | 0.20 s, 24 MB | 0.22 s, 24 MB | 0.20 s, 24 MB | 0.25 s, 24 MB |
| `prepare loans.parquet` | 2.97 s, 391 MB | 7.26 s, 949 MB | 2.87 s, 397 MB | 2.30 s, 402 MB |
| `status run` | 0.27 s, 36 MB | 0.37 s, 36 MB | 0.59 s, 110 MB | 0.40 s, 36 MB |
| `status bundle` | 0.35 s, 35 MB | 0.39 s, 35 MB | 0.38 s, 35 MB | 0.40 s, 35 MB |
| `ledger run` | 0.39 s, 36 MB | 0.29 s, 36 MB | 0.76 s, 155 MB | 0.39 s, 36 MB |
| `ledger bundle` | 0.41 s, 36 MB | 0.42 s, 36 MB | 1.64 s, 102 MB | 0.41 s, 36 MB |
| `export run` | 2.00 s, 182 MB | 2.01 s, 182 MB | 3.39 s, 303 MB | 6.59 s, 270 MB |
| `verify bundle` | 2.70 s, 178 MB | 1.71 s, 178 MB | 2.47 s, 178 MB | 5.15 s, 186 MB |
| `replay bundle` | 3.99 s, 199 MB | 3.47 s, 199 MB | 4.97 s, 253 MB | 10.58 s, 1277 MB |
| `evaluate bundle` | 2.60 s, 362 MB | 6.00 s, 678 MB | 3.67 s, 406 MB | 4.04 s, 455 MB |
| `predict run` | 2.95 s, 360 MB | 6.40 s, 657 MB | 2.61 s, 411 MB | 4.46 s, 455 MB |
| `report bundle` | 3.61 s, 265 MB | 3.52 s, 265 MB | 4.87 s, 318 MB | 7.75 s, 362 MB |
| `export-float bundle` | 1.97 s, 185 MB | 2.05 s, 185 MB | 2.31 s, 238 MB | 3.16 s, 789 MB |

No command takes more than 4 times as long on a hundredfold input, because start-up dominates the small case:
importing Numba and loading the cached kernels takes about a second.

## The worst gap: export of a large model

It was 2.35 s against 9.54 s. A profile showed the archives being copied one after another, and every file being
hashed for `SHA256SUMS` and then at once again by the final verification.

| Export of the 1.6 GB bundle, run alternately | Seconds |
|---|---|
| Serial copies, full verification | 15.8, 9.3, 7.7 |
| Four copy threads; the final check omits the second file hash | 7.7, 7.8, 7.1 |

The two changes were measured together. The first old run had a cold bytecode cache, and the ranges touch, so
the gain is small at best. Each byte is still hashed four times (against the manifest when read, for
`SHA256SUMS`, and against manifest and ledger when read back) and synced once. The read-back stays: a bundle
may become the only copy of a run.

## The weekly model's size: 299M parameters, one checkpoint, a 3.4 GB bundle

Single runs on the same host.

| Command | Seconds | Peak MB |
|---|---|---|
| `export` | 14.1 | 208 |
| `verify` | 6.8 | 176 |
| `scripts/check_model.py` | 8.4 | not measured |
| `report` | 13.5 | 622 |
| `export-float` to ONNX, weights passed through `make_graph` and `make_model` | 22.6 | 6,232 |
| the same with weights added to the finished model | 22.1 | 3,923 |

## Left

- `export-float` needs about three times the float model in memory, because both libraries serialize to one buffer.
- `evaluate` and `predict` on a bundle check the whole hash chain first, which costs about a second at 40,000 steps.
- `status` on a run directory without a coordinator missed its 0.5 s at 40,000 steps in the table above, because
  it decoded the whole ledger. It now decodes one line. With a generated ledger of 40,000 steps (23 MB) on an idle
  32-core AMD EPYC host, three rounds of nine runs had medians of 0.33 to 0.37 s, and the worst run took 0.48 s. A trained
  run of that length took 0.53 to 0.58 s on four cores of a busy host; about 0.07 s of that is the ledger, and most of
  the rest is imports (Typer loads Pydantic). Splitting only the ledger's tail was meant to save 0.03 s, but saved nothing
  measurable in alternating runs (0.33 to 0.39 s), and was reverted.
