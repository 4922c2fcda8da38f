"""Whether forward sampling shortens a job. journal/forward-sampling.md has the measurements."""

from msgspec.structs import replace

from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.numerics.model.gradients.keep_probability import estimate_forward_share

_PRODUCT_NS = 0.003
_FORWARD_COLUMN_NS, _BACKWARD_COLUMN_NS = 2.5, 15  # in either network
_PILOT_STEP_NS = 1_000_000
_UPDATE_NS = 4
_MIN_SPEEDUP = 1.2  # less does not repay the variance that the pilot adds


def is_forward_sampling_faster(job: Job) -> bool:
    """The result depends neither on the machine nor on whether job has a pilot."""
    optimizer = replace(job.optimizer, forward_sampling=True)
    share = estimate_forward_share(replace(job, optimizer=optimizer))
    matrices = (tensor for tensor in Layout(job).tensors if tensor.kind == "weight")
    product_count = sum(matrix.row_count * matrix.column_count for matrix in matrices)
    products_ns = _PRODUCT_NS * product_count * job.global_batch_size
    column_ns = _FORWARD_COLUMN_NS + share * _BACKWARD_COLUMN_NS
    columns_ns = column_ns * job.data.column_count * job.global_batch_size
    shared_ns = 3 * share * products_ns + columns_ns + _UPDATE_NS * product_count
    pilot_column_ns = share * (_FORWARD_COLUMN_NS + _BACKWARD_COLUMN_NS)
    pilot_ns = _PILOT_STEP_NS + columns_ns * pilot_column_ns / column_ns
    return shared_ns + (1 - share) * products_ns >= _MIN_SPEEDUP * (shared_ns + pilot_ns)
