"""Well-chained ledgers with arbitrary hashes, for tests that do not train."""

from exactring.storage.ledger.entry import LedgerEntry, link_entry


def build_ledger(job, variant=0):
    entries = [None]
    for step in range(job.steps + 1):
        weights_hash = f"{step + variant:064x}"
        entry = LedgerEntry(
            step=step, weights_hash=weights_hash, loss=1e-5 * step, tensor_hashes=("a", "b")
        )
        entries.append(link_entry(job, entries[-1], entry))
    return entries[1:]
