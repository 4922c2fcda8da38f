"""How many intervals fit on a machine, and when they are faster than one ring.

journal/parallel-audit.md has the measurements behind the constants.
"""

from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.job.spec import Job
from exactring.numerics.model.gradients.keep_probability import estimate_forward_share
from exactring.numerics.optimizers.tensor_rates import uses_muon

_USABLE_MEMORY_SHARE = 0.85
_PROCESS_BYTES = 200 << 20
_BYTES_PER_DENSE_VALUE = 24  # its spare state, two packed copies and an int64 sum
_BYTES_PER_ACTIVATION = 4
_MAX_BATCH_BYTES = 1 << 30
_MAX_EFFICIENT_THREAD_COUNT = 8
_NOMINAL_MACHINE_COUNT, _NOMINAL_CORE_COUNT = 16, 8
RING_STEP_FLOOR_S, _RING_EFFICIENCY = 0.1, 0.6
# A step's processor time: per multiplication, per dense weight, and per input of a sample.
_PRODUCT_NS, _UPDATE_NS, _INPUT_NS = 0.004, 3, 3
_MUON_NS = 12  # per weight, in addition
_PILOT_COLUMN_NS = 5  # to read and score a record under forward sampling
_MIN_THREAD_STEP_NS = 1_000_000  # with less work, waking a thread costs more than it saves


def estimate_step_ns(job: Job) -> float:
    """Return the processor time of one step."""
    layout = Layout(job)
    pass_ns, input_ns = _PRODUCT_NS * layout.dense_parameter_count, _INPUT_NS * layout.input_size
    sample_ns = 2 * pass_ns + input_ns
    if job.optimizer.forward_sampling:  # nearly all chosen records also run backward
        sample_ns = estimate_forward_share(job) * (3 * pass_ns + input_ns)
        sample_ns += _PILOT_COLUMN_NS * job.data.column_count
    update_ns = _UPDATE_NS * layout.dense_parameter_count
    update_ns += _MUON_NS * count_muon_weights(job, layout)
    return job.global_batch_size * sample_ns + update_ns


def count_muon_weights(job: Job, layout: Layout) -> int:
    return sum(t.row_count * t.column_count for t in layout.tensors if uses_muon(job, t))


def count_useful_threads(job: Job) -> int:
    """Return the count of threads beyond which a step of job gets no faster."""
    return max(1, int(estimate_step_ns(job) / _MIN_THREAD_STEP_NS))


def count_efficient_threads(job: Job) -> int:
    """Return the count of threads beyond which a second interval uses them better."""
    return min(count_useful_threads(job), _MAX_EFFICIENT_THREAD_COUNT)


def estimate_interval_bytes(job: Job) -> int:
    """Return the memory that one interval needs, with a snapshot and a reserve for the system."""
    layout = Layout(job)
    activation_count = job.global_batch_size * (layout.input_size + sum(job.model.hidden_sizes))
    byte_count = (
        _PROCESS_BYTES
        + (2 * STATE_BYTES_PER_VALUE + 2) * layout.parameter_count
        + _BYTES_PER_DENSE_VALUE * layout.dense_parameter_count
        + min(_BYTES_PER_ACTIVATION * activation_count, _MAX_BATCH_BYTES)
    )
    return int(byte_count / _USABLE_MEMORY_SHARE)


def is_faster_than_ring(
    job: Job, interval_count: int, min_workers: int, request_time_s: float = 0.0
) -> bool:
    """Compare one machine for each interval with one ring over all machines.

    A coordinator chooses before any machine has joined, so it assumes 16, or min_workers.
    request_time_s is that of the requests for a step's records, which one core makes meanwhile.
    """
    machine_count = max(min_workers, _NOMINAL_MACHINE_COUNT)
    machine_step_s = estimate_step_ns(job) / 1e9 / _NOMINAL_CORE_COUNT
    ring_step_s = RING_STEP_FLOOR_S + machine_step_s / (_RING_EFFICIENCY * machine_count)
    machine_step_s = max(request_time_s, machine_step_s + request_time_s / _NOMINAL_CORE_COUNT)
    return machine_step_s / min(interval_count, machine_count) < ring_step_s
