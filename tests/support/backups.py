"""Training with a backup, and damaging its files."""

from tests.support.commands import run_json_command, write_job_file


def train_job(job, run_directory, *options, exit_code=0):
    arguments = "train", job, "--run-dir", run_directory, "--threads", 1, *options
    return run_json_command(*arguments, exit_code=exit_code)


def write_revision(path, *from_steps, steps=40):
    """Write a job with one exclusion for each of from_steps."""
    exclusions = (
        f"[[data.exclusions]]\nstart = {100 * step}\nstop = {100 * step + 90}\nfrom_step = {step}\n"
        for step in from_steps
    )
    return write_job_file(path, steps, extra="".join(exclusions))


def flip_bit(path, offset=0):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
