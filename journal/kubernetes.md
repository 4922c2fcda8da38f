# The image and the chart

## The problem

A platform starts fixed commands on empty disks, and restarts whatever exits. [One coordinator command](unattended-coordinator.md) already suits that. Two things remained:
no Kubernetes controller means "replace these pods until another one has finished", and the kernel cache is keyed by the exact processor, which the machine that builds an image does not have.

## Which controller runs the workers

The Job rows are from its documented rules, and were not built.

| Option | Verdict |
|---|---|
| An Indexed Job with `--exit-when-done` | An evicted worker hands over and exits with 0, which completes its index, so it is never replaced. A replacement that starts after the end waits 15 minutes, exits with 1 and is retried. And the delay before a replacement doubles with each failure, evictions included. |
| A StatefulSet or Deployment with `--exit-when-done` | The kubelet restarts the container for ever. |
| The same without that option | 512 cores stay reserved until someone uninstalls. |
| The coordinator's Job owns them, and has a time to live | Helm does not know the Job's uid, and the logs would go with it. |
| A second container after the coordinator scales them down | It does not run if the job fails, and it gives the pod with the signing key a token. |
| **A second Job scales them to 0** | Chosen. It is 45 lines, covers failure too, and may only read one Job and scale named objects. |

The coordinator is a Job, because schedulers wait for a Job's condition. The price is that doubling delay: the test's three lost coordinators were replaced after about 10, 20 and 40 s, a third of the test's time.
A Job's template is immutable, so its name has the revision. Two revisions' pods could then meet on one node, where the second would find the directory locked, exit with 2 and fail its Job. `ReadWriteOncePod` makes the scheduler wait instead.

A pod cannot read its node's labels without a token, so each zone has its own StatefulSet and Deployment. Two pods on one node would count as two machines for a save, so the anti-affinity is required, not preferred.

## Kernels for an unknown processor

| Option | Verdict |
|---|---|
| `exactring compile` in the build | It misses the cache on any other model of processor. With a read-only root, each start then compiles again: 191 s of processor time on a busy host. |
| An init container that compiles | The same cost for every new spot pod. |
| One AVX2 target | Three times the processor time on a machine with VNNI (below). |
| **Six targets, and an entry point that selects** | Chosen. They are the combinations of features that the kernels ask for, and a test fails if a kernel asks for another. The caches take 85 MB. |

The worry was that `x86-64-v4` with a list of features is slower than the processor's own name, which also sets LLVM's tuning. It is not measurably so.
These are user seconds of `train` for 60 steps of 8,192 samples and layers of 1024, 1024 and 512, on an AMD EPYC with VNNI and VBMI2, on 8 cores of a busy host. The first two rows alternated. All had one chain hash.

| Target | Seconds |
|---|---|
| Native | 13.3, 14.5, 15.6 |
| VBMI2 for AMD, which this host selects | 15.5, 14.6, 14.2 |
| VBMI2 for Intel; VNNI alone | 16.2; 15.3 |
| AVX2 with SHA; without | 50.1; 46.9 |

The features come from LLVM and not from `/proc/cpuinfo`, whose names differ. Under `qemu-user`, the models Haswell and Nehalem select AVX2 and the generic target.
Compiling for a newer processor works only while no import calls a kernel, which a test now checks.

## The test

No container runtime was available, so a kubelet was not tried. Rendering the templates alone would have tested none of the rules above, so everything above the kubelet is real: the controllers decide when a pod is replaced, and CoreDNS when a name resolves.

- The job must outlast the faults on a fast host, and end soon on a slow one. More steps cannot do both. A limit on each pod's link holds it to about 2.5 steps a second, and is removed after the last fault.
- The first version lost all workers, and passed without retiring anyone. A StatefulSet brings its names back, and once every voter has answered, even with an empty disk, the leader proceeds. Losing the coordinator too changed nothing.
  Only a zone that stays down needs `--retire-after`.
- The first run hung because CoreDNS's `hosts` plugin answers for the whole server block, before `kubernetes`.
- An upgrade after the scale-down was expected to conflict on `spec.replicas` under Helm 4's server-side apply. It did not, and the second test keeps that checked.

## The objects, probes, targets and tests that resulted

| Object | Purpose |
|---|---|
| Job `RELEASE-coordinator-REVISION`, a volume, a headless Service | The coordinator. The Job is complete when the bundle is. |
| A StatefulSet for each zone | Stable workers, each with a volume. A disruption budget allows one eviction at a time. |
| A Deployment for each zone | Preemptible workers on an `emptyDir`. Any number may be evicted at once. |
| Job `RELEASE-scale-down-REVISION`, and its Role | Scales the workers to 0 when the coordinator's Job has completed or failed. It may only read that Job, and scale those objects. |

| Probe | Check |
|---|---|
| Coordinator, start-up | Its port opens within 30 minutes. |
| Coordinator, liveness | `/healthz`, with the client certificate. Two minutes of failures end the pod. |
| Worker, readiness | Its port is open. That counts for the disruption budget, and does not mean that it trains. |

| Target | Processors |
|---|---|
| AVX-512 with VNNI and VBMI2, for AMD and for Intel | Zen 4 and later; Ice Lake and later |
| AVX-512 with VNNI | Cascade Lake |
| AVX2, with and without SHA | Zen 1 to 3; Haswell to Skylake |
| Generic | All others. It is the only target of an image for another architecture. |

### What was tested

`pytest tests/deploy -m slow` needs root and the programs that `.ci/run` installs. It uses Helm 4.2, the API server, controller manager and scheduler of Kubernetes 1.34, and CoreDNS, with RBAC and the `restricted` standard enforced.
A test program stands in for the kubelets and the volume provisioner. It runs each pod's command, variables, mounts and probes, as read from the API server, as user 10001 without capabilities, on a read-only root, in its own PID, mount and network namespaces.

One test, with `--validate` and an object store, goes from `helm install` to a verified signed bundle with the ledger of one worker, and no running pod, through these faults:

1. DNS starts after the pods.
2. A stable and a preemptible worker are evicted, and the budget refuses a second stable one. Every new pod has a new address.
3. The coordinator's pod is deleted.
4. The coordinator and all workers vanish, the workers with their volumes, and one zone stays down.

Another installs a bad job file, and upgrades to a good one, on a shared volume.

Those tests use the host's installation. `tests/support/deploy/image.py` runs the Dockerfile's `RUN`, `COPY` and `ENV` instructions on a `debootstrap` root of Debian 12, but not in CI.
That image was checked once: with both tests (without `--validate`), an upgrade during training, and a reinstall.

**Not run:** `docker build`, a container runtime or a kubelet; so also seccomp, resource limits, a CSI driver, a network plugin and a cloud's node shutdown. Neither were other versions of Kubernetes or Helm, ARM, or more than six workers.
