"""What a leader learns of a machine's runs. These values are derived, and never stored."""

from msgspec import Struct

from exactring.storage.commit_record import DeletedRun, Hash
from exactring.storage.directories.machine_record import Votes


class StoredRun(Struct, frozen=True):
    name: str  # of its directory
    settings_hash: Hash
    run_id: str | None  # None until it has a record
    has_ended: bool  # it finished, failed or was stopped
    finished_job_hashes: tuple[Hash, ...] = ()  # its revisions, if it has reached its last step
    job_hashes: tuple[Hash, ...] = ()  # the revisions of its stored record
    is_deleted_copy: bool = False  # received after this machine deleted it, and not continued
    epoch: int = 0  # of the last term in which this machine stored a record, trained or saw the end


class MachineRuns(Struct, frozen=True):
    current: StoredRun | None = None
    inactive: tuple[StoredRun, ...] = ()
    deleted: dict[str, DeletedRun] = {}  # by run id
    votes: Votes = Votes()  # of the inactive and deleted runs
    # Of the inactive runs whose read failed, or that of runs/ itself. The fields above omit them.
    unreadable_names: tuple[str, ...] = ()
