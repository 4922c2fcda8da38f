import random
import shutil
from contextlib import closing, suppress

import pytest

from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import LEASE_DURATION_S, RECORD_KEY, ControlStore
from exactring.cluster.store.etcd import EtcdBackend
from exactring.cluster.store.sqlite import SqliteBackend
from exactring.cluster.store.store_url import open_backend
from exactring.errors import InputError
from tests.support.etcd_servers import EtcdServers, requires_etcd
from tests.support.waiting import wait_until


class FakeClock:
    now_s = 0.0

    def __call__(self):
        return self.now_s


class LossyBackend:
    """An in-memory back end whose requests and responses can be lost or delayed."""

    def __init__(self, generator, loss_rate):
        self.generator, self.loss_rate = generator, loss_rate
        self.values, self.delayed_writes, self.stored_records = {}, [], []

    def read(self, key):
        self._fail_at_random()
        return self.values.get(key)

    def write_if(self, *request):
        if self.generator.random() < self.loss_rate:
            self.delayed_writes.append(request)
            raise StoreError("request delayed")
        is_applied = self.apply_write(*request)
        self._fail_at_random()
        return is_applied

    def apply_write(self, key, expected, updates):
        if self.values.get(key) != expected:
            return False
        self.values |= updates
        if RECORD_KEY in updates:
            self.stored_records.append(int(updates[RECORD_KEY]))
        return True

    def _fail_at_random(self):
        if self.generator.random() < self.loss_rate:
            raise StoreError("response lost")


@pytest.fixture(params=["sqlite", pytest.param("etcd", marks=requires_etcd)])
def backend(request, tmp_path):
    if request.param == "sqlite":
        yield open_backend(f"sqlite://{tmp_path}/store.sqlite", "run", None)
    else:
        with EtcdServers(tmp_path) as etcd, closing(open_backend(etcd.store_url, "run", None)) as b:
            yield b


def start_candidates(backend, clock):
    candidates = [ControlStore(backend, url, get_time_s=clock) for url in ("http://a", "http://b")]
    for candidate in candidates:
        candidate.poll()
    return candidates


def write_with_retries(store, value):
    def try_write():
        with suppress(StoreError):
            store.poll()
            return store.term_id and store.write_value(store.term_id, RECORD_KEY, value)

    wait_until(try_write)


def test_follower_takes_over_only_an_expired_lease_and_fences_the_old_leader(backend):
    clock = FakeClock()
    first, second = start_candidates(backend, clock)
    old_term_id = first.term_id
    assert first.read_value(RECORD_KEY) is None
    assert first.write_value(old_term_id, RECORD_KEY, b"\x00\xff one")
    for _ in range(3):
        clock.now_s += LEASE_DURATION_S * 0.9
        first.poll()
        second.poll()
        assert (second.term_id, second.leader_url) == (None, "http://a")
    clock.now_s += LEASE_DURATION_S * 1.1
    second.poll()
    assert second.term_id is not None
    assert not first.write_value(old_term_id, RECORD_KEY, b"stale")
    assert (first.term_id, first.leader_url) == (None, "http://b")
    assert second.read_value(RECORD_KEY) == b"\x00\xff one"


def test_only_a_successor_with_the_same_owner_id_takes_a_live_lease():
    clock, backend = FakeClock(), LossyBackend(random.Random(0), 0)
    for owner_id, is_leading in (("first", True), ("second", False), ("first", True)):
        store = ControlStore(backend, "http://a", get_time_s=clock, owner_id=owner_id)
        store.poll()
        assert (store.term_id is not None) == is_leading


def test_candidates_with_one_url_do_not_take_the_lease_from_each_other():
    clock, backend = FakeClock(), LossyBackend(random.Random(0), 0)
    first, second = (ControlStore(backend, "http://a", get_time_s=clock) for _ in range(2))
    for clock.now_s in range(20):
        first.poll()
        second.poll()
        assert first.term_id is not None
        assert second.term_id is None


class LostResponseBackend:
    def __init__(self, backend):
        self.read, self._apply_write = backend.read, backend.apply_write

    def write_if(self, *request):
        self._apply_write(*request)
        raise StoreError("response lost")


@pytest.mark.parametrize("healthy_start_s", [1, 5, 8, 13])
def test_candidate_whose_writes_time_out_does_not_keep_the_lease(healthy_start_s):
    clock, backend = FakeClock(), LossyBackend(random.Random(0), 0)
    slow = ControlStore(LostResponseBackend(backend), "http://slow", get_time_s=clock)
    healthy = ControlStore(backend, "http://healthy", get_time_s=clock)
    while clock.now_s < 60:
        clock.now_s += 0.5
        with suppress(StoreError):
            slow.poll()
        if clock.now_s >= healthy_start_s:
            healthy.poll()
        assert healthy.term_id or clock.now_s <= healthy_start_s + 2 * LEASE_DURATION_S


@pytest.mark.parametrize("content", [b'{"step":0}\n' * 100, b"SQLite format 3\0" + b"x" * 900])
def test_foreign_file_is_refused_as_a_store(tmp_path, content):
    (path := tmp_path / "file").write_bytes(content)
    with pytest.raises(InputError, match="not an SQLite database"):
        open_backend(f"sqlite://{path}", "run", None)
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == content


def test_named_store_of_any_release_recovers_from_damage(tmp_path):
    path = tmp_path / "store.sqlite"
    SqliteBackend(path).write_if("lease", None, {RECORD_KEY: b"1"})
    for content in (b"x" + path.read_bytes()[1:], b"x" * 9000):
        path.write_bytes(content)
        store = ControlStore(open_backend(f"sqlite://{path}", "run", None), "http://a")
        write_with_retries(store, b"2")
        assert store.read_value(RECORD_KEY) == b"2"


def test_resignation_hands_over_at_once(backend):
    first, second = start_candidates(backend, FakeClock())
    first.resign()
    first.poll(may_lead=False)
    second.poll()
    assert first.term_id is None
    assert second.term_id is not None


def test_exclusive_candidate_does_not_wait_for_its_predecessor(tmp_path):
    backend = SqliteBackend(tmp_path / "store.sqlite")
    for url in ("http://a", "http://b"):
        store = ControlStore(backend, url, is_exclusive=True, get_time_s=FakeClock())
        store.poll()
        assert store.term_id is not None


@pytest.mark.parametrize("damage", ["delete", "restore", "corrupt"])
def test_damaged_sqlite_store_recovers(tmp_path, damage):
    path = tmp_path / "store.sqlite"
    store = ControlStore(SqliteBackend(path), "http://a", is_exclusive=True)
    write_with_retries(store, b"1")
    shutil.copy(path, tmp_path / "backup")
    write_with_retries(store, b"2")
    if damage == "delete":
        path.unlink()
    else:
        path.write_bytes((tmp_path / "backup").read_bytes() if damage == "restore" else b"x" * 9000)
    write_with_retries(store, b"3")
    assert store.read_value(RECORD_KEY) == b"3"


def test_leader_that_cannot_reach_the_store_steps_down_after_the_lease():
    clock, backend = FakeClock(), LossyBackend(random.Random(0), 0)
    leader, _ = start_candidates(backend, clock)
    backend.loss_rate = 1
    for clock.now_s, is_leading in ((LEASE_DURATION_S / 2, True), (LEASE_DURATION_S, False)):
        with pytest.raises(StoreError):
            leader.poll()
        assert (leader.term_id is not None) == is_leading


@pytest.mark.parametrize("seed", range(20))
def test_stored_record_never_moves_back_under_lost_and_delayed_requests(seed):
    generator, clock = random.Random(seed), FakeClock()
    backend = LossyBackend(generator, 0.2)
    stores = [ControlStore(backend, f"http://{index}", get_time_s=clock) for index in range(3)]
    for sequence_number in range(1000):
        clock.now_s += generator.random()
        store = generator.choice(stores)
        with suppress(StoreError):
            if store.term_id is None or generator.random() < 0.5:
                store.poll()
            elif store.write_value(store.term_id, RECORD_KEY, b"%d" % sequence_number):
                assert backend.stored_records[-1] == sequence_number
        if backend.delayed_writes and generator.random() < 0.2:
            backend.apply_write(*generator.choice(backend.delayed_writes[-5:]))
    assert len(backend.stored_records) > 20
    assert backend.stored_records == sorted(backend.stored_records)


@pytest.mark.parametrize(
    "url", ["redis://a", "store.db", "sqlite://", "etcd://", "etcd://127.0.0.1:x", "etcds://[::1]"]
)
def test_bad_store_url_is_refused(url):
    with pytest.raises(InputError):
        open_backend(url, "run", None)


@requires_etcd
def test_etcd_separates_runs_by_name_and_compacts_history(tmp_path):
    with EtcdServers(tmp_path) as etcd:
        with closing(EtcdBackend(etcd.client_urls, "exactring/v1/a", None, 0)) as backend:
            store = ControlStore(backend, "http://a")
            for value in (b"1", b"2", b"3"):
                write_with_retries(store, value)
        assert "compacted" in etcd.post(0, "kv/range", {"key": "AA==", "revision": 2})["error"]
        for name, expected in (("a", b"3"), ("b", None)):
            with closing(open_backend(f"{etcd.store_url}/{name}", "run", None)) as backend:
                assert backend.read(RECORD_KEY) == expected


@requires_etcd
@pytest.mark.slow
def test_etcd_with_mutual_tls_survives_the_safe_replacement_of_its_leader(tmp_path):
    credentials = tmp_path / "credentials"
    create_credentials(credentials)
    with (
        EtcdServers(tmp_path / "etcd", 3, credentials) as etcd,
        closing(ControlStore(open_backend(etcd.store_url, "run", credentials), "a")) as store,
    ):
        write_with_retries(store, b"1")
        lost = etcd.find_leader_index()
        lost_id = etcd.post(lost, "maintenance/status", {})["header"]["member_id"]
        etcd.kill_member(lost)
        shutil.rmtree(etcd.directory / f"member-{lost}")
        write_with_retries(store, b"2")

        def change_members(action, request):
            def try_change():
                response = etcd.post(etcd.find_leader_index(), f"cluster/member/{action}", request)
                return None if "error" in response else response

            return wait_until(try_change, interval_s=0.5)

        change_members("remove", {"ID": lost_id})
        learner = change_members("add", {"peerURLs": [etcd.peer_urls[lost]], "isLearner": True})
        etcd.start_member(lost, "existing")
        change_members("promote", {"ID": learner["member"]["ID"]})
        assert store.read_value(RECORD_KEY) == b"2"
        etcd.kill_member((lost + 1) % 3)
        write_with_retries(store, b"3")
        assert store.read_value(RECORD_KEY) == b"3"
