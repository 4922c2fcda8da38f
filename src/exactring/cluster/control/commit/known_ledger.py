"""The entries that the leader knows, published or not, and their check against new ones."""

from exactring.cluster.control.context import Context
from exactring.cluster.control.memory_checks import check_entry
from exactring.cluster.protocol import MemoryState
from exactring.errors import MismatchError
from exactring.storage.commit_record import History
from exactring.storage.ledger.comparison import describe_mismatch
from exactring.storage.ledger.entry import LedgerEntry, find_broken_link


class KnownLedger:
    def __init__(self, context: Context, history: History | None) -> None:
        self._context = context
        self.entries: list[LedgerEntry] = []
        self._differing_entries: list[LedgerEntry] = []
        self.reset(history)

    def reset(self, history: History | None) -> None:
        """Forget the entries past history."""
        run = self._context.run
        origin_entries = run.expected_ledger[: run.origin.step + 1] if run.origin else ()
        self.entries = list(history.entries if history else ())
        self.entries += origin_entries[len(self.entries) :]

    def is_consistent(self, memory: MemoryState) -> bool:
        """Return whether memory is at a known entry, or can supply the entries up to its own."""
        if memory.step < len(self.entries):
            return self.entries[memory.step].chain_hash == memory.chain_hash
        return memory.first_entry_step <= len(self.entries)

    def extend(self, entries: list[LedgerEntry]) -> bool:
        """Add the entries of Worker.take_pages. Return False if they do not link, or one differs.

        The job fails only if the same differing entry comes twice, the second time recomputed on
        another machine: the first may be this run's own fault.
        """
        if not entries or not 0 <= entries[0].step <= len(self.entries):
            return False
        first_step, context = entries[0].step, self._context
        check_entry(self.entries, max(first_step - 1, 0))
        if (
            find_broken_link(self.entries[first_step - 1] if first_step else None, entries[:1])
            is not None
        ):
            return False
        for entry in entries:
            recorded = (
                self.entries if entry.step < len(self.entries) else context.run.expected_ledger
            )
            if entry.step < len(recorded) and recorded[entry.step] != entry:
                check_entry(recorded, entry.step)
                if entry in self._differing_entries:
                    names = [tensor.name for tensor in context.layout.tensors]
                    message = describe_mismatch(recorded[entry.step], entry, names)
                    context.fail(MismatchError.exit_code, message)
                self._differing_entries.append(entry)
                context.recomputed_steps.add(entry.step)
                return False
            if entry.step == len(self.entries):
                self.entries.append(entry)
        return True
