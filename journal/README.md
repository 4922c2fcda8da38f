# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. It describes the code of its time, so its paths and names may have changed.
The [manual](../README.md#manual) describes the present. [`bugs/`](bugs/) has the bugs, each with its cause and the check that found it.

## Arithmetic and model quality

- [number-formats](number-formats.md): The network's integer formats, with one exponent for each sample's deltas.
- [optimizer-arithmetic](optimizer-arithmetic.md): AdamW without division or square root.
- [numerics-version-2](numerics-version-2.md): Level tables and rates by tensor, because the float twin of version 1 was a weak model.
- [backward-sampling](backward-sampling.md): Only a weighted sample of the small errors runs backward.
- [forward-sampling](forward-sampling.md): A small pilot network, two steps old, chooses the records that run the model.
- [hazard-targets](hazard-targets.md): Competing events, censoring inside an interval, and constraints and warm starts with several targets.
- [target-matrix](target-matrix.md): A numerics version as one value; several targets and large sample weights.
- [sample-stream](sample-stream.md): A batch is a list of runs, with a digest that telescopes.
- [weights-hash](weights-hash.md): A SHA-256 tree with 512-byte leaves.
- [model-quality](model-quality.md): The integer model against its float32 twin.
- [large-batch](large-batch.md): The rule for rates at 16 times the batch.
- [muon](muon.md): A Newton-Schulz iteration that provably fits 16 bits, against an equally tuned AdamW.
- [reference-from-the-manual](reference-from-the-manual.md): An independent implementation reproduces the ledgers, and where the manual fell short.
- [init](init.md): Cross-validated trials, because one rule by size is not enough.
- [column-selection](column-selection.md): Omitted columns keep first-layer weights of zero.
- [monotonic](monotonic.md): Constraints that hold for every input, by the signs of the weights.

## Kernels and one host

- [numba-kernels](numba-kernels.md): Integer GEMM from Numba intrinsics.
- [native-tasks](native-tasks.md): Parallel loops inside kernels, on threads without the GIL.
- [sparse-gemm](sparse-gemm.md): Skipping zero activations.
- [slice-speed](slice-speed.md): The forward and backward pass against its roofline.
- [optimizer-kernel](optimizer-kernel.md): Two buffers for dense chunks, and an undo log for embedding rows.
- [one-host-step](one-host-step.md): Why one worker's 16 threads were idle.
- [one-host-speed](one-host-speed.md): The roofline on one host, and the distance to ten times the peer.
- [one-host-targets](one-host-targets.md): Each run of the targets for one host, and what limits the missed ones.
- [start-up](start-up.md): Import once, then fork.

## Communication

- [sharded-state](sharded-state.md): A few holders for each chunk.
- [ring-shape](ring-shape.md): A grid of rings instead of a flat one; replaced by [striped-rings](striped-rings.md).
- [direct-exchange](direct-exchange.md): Direct exchange, because bandwidth is limited for each pair of machines; now an option.
- [striped-rings](striped-rings.md): The default collective: rings of fixed strides over all machines.
- [ring-step](ring-step.md): A step as a static graph of tasks.
- [ring-packing](ring-packing.md): Lossless packing of sums and differences.
- [factor-exchange](factor-exchange.md): Sending a gradient's factors instead of its sums.
- [group-sizes](group-sizes.md): The size of factor groups at any machine count.
- [embedding-rows](embedding-rows.md): Fetching embedding rows instead of copying the tables.
- [link-io](link-io.md): Which threads serve the sockets.
- [summary-tree](summary-tree.md): The summary's round trip through a tree.
- [overlapped-steps](overlapped-steps.md): The all-reduce runs during the next forward pass.
- [checked-step](checked-step.md): The check during the collective, pairs, and what the step waits for on 64 machines.
- [shared-weights](shared-weights.md): One copy of the dense weights for each machine; later removed.
- [prompt-machines](prompt-machines.md): Samples only for machines with low latency; measured and removed.
- [capacity-model](capacity-model.md): The estimates of `plan`.

## Consensus and storage

- [commit-protocol](commit-protocol.md): The machines' commit records are authoritative, not the control store.
- [control-store](control-store.md): SQLite or etcd for elections, and as one more witness.
- [voters](voters.md): 15 voters, and a leader whose work is linear.
- [choosing-the-head](choosing-the-head.md): Without a stored record, wait for every voter; two cases that no rule decides.
- [skipped-voters](skipped-voters.md): When a leader may do without a voter's disk.
- [other-stores](other-stores.md): What leaders with different stores owe each other, and the pairs of histories that remain.
- [cluster-record](cluster-record.md): The current commit record lists and adopts the inactive runs.
- [saving](saving.md): The workers choose the saved step, inside a step.
- [machine-record](machine-record.md): One mirrored record instead of a data directory's loose files.
- [blob-store](blob-store.md): One store for files that are named by their hash.
- [zones](zones.md): Disjoint groups of holders across zones.
- [leader-failover](leader-failover.md): A refused port, or silence while the steps wait, ends the lease, and a new leader does not wait for lost workers.
- [preemptible](preemptible.md): Stable machines keep the votes and one complete save.
- [cluster-validation](cluster-validation.md): Validation steps are archives, so a result needs no consensus.
- [repeatable-commands](repeatable-commands.md): What each command does beside its own output, and after a kill.
- [unattended-coordinator](unattended-coordinator.md): One repeatable command that retires lost voters and exports.
- [kubernetes](kubernetes.md): A Job for the coordinator, workers that are scaled down, and kernels for six instruction sets.
- [spare-copies](spare-copies.md): Spare copies on few sets of machines.
- [spare-save-headroom](spare-save-headroom.md): How little free space a spare save needs.
- [backups](backups.md): Holders upload shards to a backup outside the cluster.

## Membership and health

- [membership-changes](membership-changes.md): Copying live state while training runs.
- [suspicion](suspicion.md): Repeating a step without a silent worker, and a timeout that an overloaded host outgrows.
- [patch-and-switch](patch-and-switch.md): No chunk or save on the path of a loss; the next executor built beside the steps.
- [held-joins](held-joins.md): A restarted machine enters with the next crash, in its rank; paced spare saves; what both expose.
- [machine-lifecycle](machine-lifecycle.md): One state machine for launch, leave and run switch; exit code 6.
- [handover](handover.md): A generation in which leaving machines compute but hold nothing.
- [handover-confirmation](handover-confirmation.md): A machine is released only after its peers have confirmed its copies.
- [next-job](next-job.md): A machine keeps its ended run, and joins the next job.
- [reconnection](reconnection.md): How long a leader waits for workers after a partition.
- [gray-failures](gray-failures.md): Detecting hung and slow machines.
- [quarantine-policy](quarantine-policy.md): One policy, with blame that decays.
- [publication-watchdog](publication-watchdog.md): Ending a term that publishes nothing.
- [integrity-checks](integrity-checks.md): Checksums against flipped bits and faulty cores.
- [row-checks](row-checks.md): Recomputing a few rows in every step.
- [credentials](credentials.md): One shared certificate for mutual TLS.
- [local-access](local-access.md): Loopback peers are identified by their user.

## Input and datasets

- [input-rules](input-rules.md): What `prepare` infers, and what it refuses.
- [whole-column-input](whole-column-input.md): Types and notations come from all of a column's values.
- [misread-inputs](misread-inputs.md): Grouped amounts, periods, sentinels and subtotals.
- [ambiguous-inputs](ambiguous-inputs.md): Inputs that cannot be refused, because a correct one has the same bytes.
- [read-plan](read-plan.md): Draft a plan from the first rows, and repeat the splits that it misread.
- [table-snapshots](table-snapshots.md): Delta Lake and Iceberg: the library lists the files, and each task applies its own deletions.
- [csv-chunks](csv-chunks.md): Larger chunks, not smaller splits, make CSV fast on one host; the count of an object also hashes it.
- [prepare](prepare.md): The speed of the sequential reader; replaced by [prepare-graph](prepare-graph.md).
- [prepare-speed](prepare-speed.md): Hash tables, cell hashes and chunk sizes of `prepare`.
- [dask-engine](dask-engine.md): The tasks of `prepare` on many machines.
- [input-downloads](input-downloads.md): Catching damage in transit with two downloads in all.
- [prepare-graph](prepare-graph.md): `prepare` as repeatable tasks.
- [dataset-pages](dataset-pages.md): Each page carries its own hash path.
- [dataset-format-4](dataset-format-4.md): Parts that tasks write alone, shorter hash paths, and a target matrix.
- [bulk-pages](bulk-pages.md): Pages of large slices without margins, and shards that move late and slowly.
- [slow-machines](slow-machines.md): What the weekly job waits for on machines with steal time, eviction by contention, and announced moves of slices.
- [hop-latency](hop-latency.md): The hops, wake-ups and tasks of a step on 64 machines, and what shortens them.
- [object-store](object-store.md): Cached shards, and pages that machines exchange ahead of time.
- [cold-caches](cold-caches.md): Direct page reads until the shards arrive, and bounds for blocks of keys.
- [drift](drift.md): Which differences of new rows from training are refused.

## Exclusions

- [weekly](weekly.md): What one week inherits from the last.
- [scattered-exclusions](scattered-exclusions.md): Packed ranges and bitmaps.
- [exact-exclusions](exact-exclusions.md): One comparison of keys for every route.
- [accounted-keys](accounted-keys.md): Detecting changed keys instead of listing their spellings.
- [key-kinds](key-kinds.md): Deciding a key column's kind from all of its cells.
- [unexplained-key-layouts](unexplained-key-layouts.md): Refusing every new layout of keys that nothing explains.

## Audit and scoring

- [audit-bundle](audit-bundle.md): What a bundle and a replay prove.
- [streamed-export](streamed-export.md): One pass from the holders to the store, and one download.
- [signatures](signatures.md): Raw Ed25519 over `SHA256SUMS`.
- [lineage](lineage.md): The source files and options, outside the hash chain.
- [cell-hashes](cell-hashes.md): Telling an erasure from an edit.
- [package-hash](package-hash.md): One hash of all that scoring reads.
- [parallel-audit](parallel-audit.md): One process for each interval of a replay.
- [supported-versions](supported-versions.md): Replaying on other library versions and another architecture.
- [model-use](model-use.md): The best checkpoint, and scoring one row.
- [reason-codes](reason-codes.md): Shapley values against a baseline from the bundle.
- [scoring-graph](scoring-graph.md): `predict` and `evaluate` as tasks, and the commit of their parts.
- [comparison](comparison.md): Paired confidence intervals from a histogram of scores.
- [target-scoring](target-scoring.md): Exact cumulative incidences, and metrics of fractions and of censored rows.
- [weighted-metrics](weighted-metrics.md): Sample weights only with `evaluate --weighted`.
- [float-export](float-export.md): The float graph rounds as the integer model does.

## Code and tests

- [layout](layout.md): The layers of the source, and why `compat/` is above `ingest/`.
- [fault-testing](fault-testing.md): Checking the promises from outside.
- [model-check](model-check.md): An exhaustive search of the epoch and quorum rules.
- [bit-flip-test](bit-flip-test.md): Why a test's bit flip caused no restart.
- [bit-flip-campaign](bit-flip-campaign.md): Bit flips with default options, and in the coordinator.
- [gradient-checksum](gradient-checksum.md): One rule for the values that a worker decides alone.
- [design-review](design-review.md): A search for duplicated logic.
- [library-review](library-review.md): The code against its libraries' documentation, and fuzzing.
- [frozen-reader-comparison](frozen-reader-comparison.md): The frozen readers against the released programs, on random input.
- [shared-scripts](shared-scripts.md): Reproduction scripts whose set-up no longer fits, and the tests that replace them.
- [changed-tests-review](changed-tests-review.md): Independent verdicts on replaced tests.
- [fault-tests-review](fault-tests-review.md): Independent verdicts on the fault tests that changed since 20c8de82.
- [weaker-promises](weaker-promises.md): The promises that are weaker than in 0.2.0.
- [shared-causes](shared-causes.md): Other places with the causes of the bugs of 0.2.0.
- [promise-check](promise-check.md): The promises under faults, and their independent check.
- [promise-conflicts](promise-conflicts.md): Apparent conflicts between the promises and the manual.
- [conflicting-statements](conflicting-statements.md): Verdicts on eight conflicts between promises.
- [handover-weaker-promises](handover-weaker-promises.md): Whether six weakened promises and tests can be restored.
- [leads](leads.md): The outcome of each unconfirmed observation of the independent tests.

## Measurements

- [peer](peer.md): Making PyTorch DDP a fair peer.
- [baseline](baseline.md): The first complete version, and the gains against it.
- [command-scaling](command-scaling.md): How each command scales with rows, steps and parameters.
- [failure-cost](failure-cost.md): The cost of a failure, and of many workers.
- [thousand-processes](thousand-processes.md): 1,000 machines on one host under faults, and what such a run can show.
- [model-size](model-size.md): 1.2 billion parameters beside 300 million.
- [wide-loans-baseline](wide-loans-baseline.md): LightGBM and the true probabilities on the week's table.
- [large-clusters](large-clusters.md): The first runs on 128, 512 and 999 machines.
- [two-billion-rows](two-billion-rows.md): The whole job on two billion rows.
- [superseded-measurements](superseded-measurements.md): Tables of released or replaced code, moved from the manual.

[The new step and the pipeline on real machines](real-machines-step-and-week.md) has the first runs on 64 x 8 cores. [The whole week](whole-week.md) has the run from a table to a bundle, and its audit. [Phase times](phase-times.md) has a smaller week on one host, with what the corrections since 0.2.0 cost.
