"""The keys of a stored vocabulary that lose their embedding rows."""

import pyarrow as pa

from exactring.ingest.keys.accounting import Account
from exactring.ingest.keys.digest_tables import digest_vocabulary_lines, find_rows
from exactring.ingest.sources.chunk import Mask


def find_erased_keys(
    account: Account, name: str, lines: pa.Array, is_included: Mask, is_excluded: Mask
) -> Mask:
    """Return which of lines, the hashed keys of the categorical column name, are erased.

    The masks say which of them an included record has, and which an excluded one.
    """
    for column in account.key_plan.columns:
        if column.name == name and (column.carried or column.given):
            digests = digest_vocabulary_lines(lines)
            is_carried, is_given, is_distinct = (
                find_rows(table.load_rows(), digests)[1]
                for table in (column.carried, column.given, column.distinct)
            )
            is_excluded = is_excluded | ((is_carried | is_given) & ~is_distinct)
            is_excluded |= find_rows(account.missed_digests[name], digests)[1]
    count, names = int((~is_included & ~is_excluded).sum()), account.deleted_names
    if count and account.unsampled_names and not names and name not in account.date_names:
        account.warn(
            f"a new exclusion on column {account.unsampled_names[0]!r} selects no record, and "
            f"{count} of the {len(lines)} keys of column {name!r} have none. They stay, since no "
            "earlier key shows that the input is a full snapshot; exclude by value those that "
            "belong to deleted borrowers"
        )
    # The spelling of an excluded date in the vocabulary is unknown.
    if not names and name not in account.date_names:
        return is_excluded & ~is_included
    # No row shows any more which keys were those of the deleted records.
    if count:
        account.erased_key_counts[name] = count
        account.warn(
            f"a new exclusion on column {(*names, name)[0]!r} selects no record, "
            f"so the {count} keys of column {name!r} that no record has are erased"
        )
    return ~is_included
