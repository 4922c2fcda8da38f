"""Helpers that replay/test_replay.py shares with other tests."""


def write_warm_job(loan_run, directory, dataset, hidden_sizes="[300, 24, 24]"):
    path = directory / "warm.toml"
    path.write_text(
        f'steps = 3\nglobal_batch_size = 32\n[data]\npath = "{dataset}"\n'
        f"[model]\nhidden_sizes = {hidden_sizes}\nresidual = true\nembedding_size = 5\n"
        f'warm_start = "{loan_run.bundle}"\n'
    )
    return path
