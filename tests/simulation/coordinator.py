"""A coordinator process around the product's Leader, and the control store."""

import itertools

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.consensus.run_evidence import RunEvidence
from exactring.cluster.control import events
from exactring.cluster.control.commands import Commands
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator.retirement import RetirementTimer
from exactring.cluster.run_blobs import collect_memory_blobs
from exactring.errors import InputError
from exactring.storage.commit_record import Coordination, hash_content
from tests.simulation.clock import Process

LEASE_S = 1.0


class Store:
    def __init__(self):
        self.holder, self.expires_at_s, self.record = None, 0.0, None
        self.epoch, self.commands = 0, Commands()


class Backup:
    """What a leader reads of --backup besides chunks, or the voter records beside --output."""

    def __init__(self, is_output=False):
        self.records, self.history, self.is_down = [], None, False
        self.is_output = is_output

    def store_history(self, history):
        if not self.is_output:
            self.records.append(history.record)
            self.history = history


class Coordinator(Process):
    def __init__(self, world, host):
        super().__init__(world.clock, host)
        self._world, self.leader, self._leader_id = world, None, None
        self._store = world.separate_stores.get(host, world.store)
        self.connections, self._reads = {}, {}
        self._ids = itertools.count()
        self._run, self._started_at_s = world.run, world.clock.now_s
        self.process_id = f"{host}-{self._started_at_s}"
        self._process_ids_due_at_s = 0.0
        stop = self._store.commands.stopped_at_unix_s
        self._earlier_stops = () if stop is None else (stop,)
        self._may_be_outdated = world.has_outdated_followers
        if world.earlier_runs:
            self._run = world.clock.random.choice([world.run, *world.earlier_runs])
            self._may_be_outdated = world.clock.random.random() < 0.7
        is_output = world.backup is not None and world.backup.is_output
        self._evidence = RunEvidence(
            has_backup=world.backup is not None and not is_output, has_output_records=is_output
        )
        self._output_path = "output" if is_output else None
        retire_after_s = self._run.options.retire_after_s
        self._retirement_timer = RetirementTimer(retire_after_s) if retire_after_s else None
        self.blobs = collect_memory_blobs(self._run)
        self.call_later(0, self._tick)

    def kill(self):
        self._end_term()
        self.is_alive = False

    def accept(self, connection):
        if self.leader is None:
            connection.close_from_coordinator()
        else:
            connection.id = next(self._ids)
            self.connections[connection.id] = connection

    def receive(self, connection, message):
        if self.connections.get(connection.id) is connection:
            if message is None:
                del self.connections[connection.id]
                self.handle(events.Disconnected(connection.id))
            else:
                self.handle(events.Received(connection.id, message))

    def read_status(self, answer):
        if self.leader:
            request_id = next(self._ids)
            self._reads[request_id] = answer
            self.handle(events.ReadRequested(request_id))

    def stop_job(self, requested_at_s=None):
        """Return whether the store has the command. A leader without the lease gets it too."""
        at_s = self.clock.now_s if requested_at_s is None else requested_at_s
        is_stored = self.leader is not None and self._store.holder == self._leader_id
        if is_stored:
            self._store.commands = self._store.commands.add_stop(at_s, self.host)
        self.handle(events.StopRequested(at_s))
        if is_stored and self.leader:
            for other in self._list_other_coordinators():
                other.receive_stop(self.leader.current_stop)
        return is_stored

    def receive_stop(self, stop):
        self._evidence.relayed_stop, leader = stop, self.leader
        if leader and leader.publisher and leader.current_stop is None:
            self.handle(events.StopRequested(stop.at_unix_s))

    def _list_other_coordinators(self):
        """Return those that the workers list, and that answer."""
        world, urls = self._world, sorted(self._evidence.coordinator_urls - {self.host})
        others = (world.coordinators[url] for url in urls)
        return [
            other
            for other in others
            if other.is_alive and not other.is_paused
            if not world.is_route_cut(self.host, other.host, None)
        ]

    def _read_other_coordinators(self):
        evidence = self._evidence
        if self.leader and self.clock.now_s >= self._process_ids_due_at_s:
            self._process_ids_due_at_s = self.clock.now_s + self._world.timeout_s
            evidence.process_ids |= {c.host: c.process_id for c in self._list_other_coordinators()}
        if evidence.unread_urls or (self.leader and self.leader.lacks_voters):
            for other in () if self._run.origin else self._list_other_coordinators():
                for record in other._evidence.list_publications():
                    if not record.unconfirmed:
                        evidence.add_coordinator_record(record)
            evidence.unread_urls = set()

    def retire_machines(self, names, accepts_unknown_saves=False):
        """Return whether the command was accepted, and the store has it."""
        if not (self.leader and self._holds_lease(self.leader)):
            return False
        names, store = tuple(names), self._store
        if not accepts_unknown_saves and self.leader.find_retirement_problem(names):
            return False
        machines = self.leader.find_machines(names, accepts_unknown_saves)
        store.commands = store.commands.add_retired(machines, accepts_unknown_saves)
        self.handle(events.RetireRequested(names, accepts_unknown_saves))
        return True

    def handle(self, event):
        leader, meter, now_s = self.leader, self._world.meter, self.clock.now_s
        if leader is None:
            return
        if isinstance(event, events.StopRequested):
            self._world.last_stop_at_s = now_s
        for action in meter.handle(leader, event, now_s) if meter else leader.handle(event, now_s):
            if self._exit_if_refused():
                return
            match action:
                case events.Send(connection_id, message) if connection_id in self.connections:
                    if isinstance(message, protocol.Commit):
                        self._world.proposals.append(message.record)
                    if isinstance(message, protocol.StoreFilePart):
                        message = replace(message, content=self.read_part(message))
                    if isinstance(message, protocol.ReplaceHistory):
                        self._replace_history(self.connections[connection_id]._worker)
                    self._record_stop_generation(message)
                    self.connections[connection_id].send_to_worker(message)
                case events.Close(connection_id) if connection_id in self.connections:
                    self.connections.pop(connection_id).close_from_coordinator()
                case events.StoreBlob(content):
                    self.blobs[hash_content(content)] = content
                case events.LoadBlobs():
                    self.call_later(self.clock.draw_delay_s(), self._load_blobs, leader, action)
                case events.Record(history):
                    self._world.check_revision_files(history, self.blobs)
                    self.call_later(self.clock.draw_delay_s(), self._record, leader, history)
                case events.CheckLease():
                    self.call_later(self.clock.draw_delay_s(), self._check_lease, leader)
                case events.RecordEpoch(epoch):
                    self.call_later(self.clock.draw_delay_s(), self._record_epoch, leader, epoch)
                case events.AnswerRead(request_id, is_confirmed):
                    self._reads.pop(request_id)(leader.get_status(is_confirmed))
                case events.Log(name, fields):
                    self._world.log(self.host, name, fields)
                case events.Resign(reason):
                    self._world.log(self.host, "resigned", reason)
                    self._end_term()
                    return

    def _replace_history(self, worker):
        def replace_disk():
            if worker.is_alive and self._world.disks.get(worker.host) is worker.disk:
                self._world.log(worker.host, "history_replaced", worker.disk.disk_id)
                self._world.replace_disk(worker.host, keeps_chunks=True)

        self.clock.call_later(0, replace_disk)

    def read_part(self, request):
        return self.blobs[request.file_hash]

    def _load_blobs(self, leader, action):
        if (part := action.part) and hash_content(part.content) == part.file_hash:
            self.blobs[part.file_hash] = part.content
        if self.leader is leader:
            hashes = frozenset(self.blobs).intersection(action.hashes)
            documents = {item: self.blobs[item] for item in hashes & {*action.document_hashes}}
            self.handle(events.BlobsLoaded(hashes, documents))

    def _record_stop_generation(self, message):
        """A stop before the start of this process has been resumed."""
        start = message.start if isinstance(message, protocol.RelayedStart) else message
        if isinstance(start, protocol.Start) and self._world.last_stop_at_s >= self._started_at_s:
            self._world.stop_generations.add(start.generation)

    def _exit_if_refused(self):
        """Only a new process with an earlier job file is refused. The operator starts another."""
        if self._may_be_outdated or self._run not in self._world.earlier_runs:
            return False
        if self.leader.get_status(False).exit_code != InputError.exit_code:
            assert self.leader.published is None or self._run.origin, "an earlier job file leads"
            return False
        self._world.log(self.host, "is refused")
        self.kill()
        self.clock.call_later(LEASE_S, self._world.start_coordinator, self.host)
        return True

    def _holds_lease(self, leader):
        if leader is self.leader and self._store.holder != self._leader_id:
            self._end_term()
        return leader is self.leader

    def _record_epoch(self, leader, epoch):
        if self._holds_lease(leader):
            assert epoch > self._store.epoch
            self._store.epoch = epoch
            self.handle(events.EpochRecorded())

    def _check_lease(self, leader):
        if not self._holds_lease(leader):
            return
        backup, step_count = self._world.backup, self._run.job.steps
        if not leader.checks_backup:
            self.handle(events.LeaseChecked())
        elif backup.is_down or all(record.head_step < step_count for record in backup.records):
            self.handle(events.LeaseChecked(is_held=not backup.is_down))
        elif leader.publisher.latest.record.step < step_count:
            self._end_term()
        else:
            self.handle(events.LeaseChecked(is_held=False))

    def _serve_backup_requests(self):
        evidence, backup = self._evidence, self._world.backup
        if backup is None or backup.is_down:
            return
        if evidence.voter_record and evidence.voter_record not in backup.records:
            backup.records.append(evidence.voter_record)
        if evidence.is_backup_unknown or (self.leader and self.leader.lacks_voters):
            evidence.add_backup_records(backup.records, evidence.request_count)
        if evidence.needs_backup_history:
            evidence.backup_history, evidence.has_tried_backup_history = backup.history, True
            evidence.lacks_backup_history = backup.history is None

    def _record(self, leader, history):
        if self._holds_lease(leader):
            self._world.check_publication(history)
            self._store.commands = self._store.commands.remove_stops(self._earlier_stops)
            self._check_commands(history.record)
            self._store.record, self._world.mirrors[self.host] = history.record, history
            self.call_later(self.clock.draw_delay_s(), self._finish_record, leader)

    def _check_commands(self, record):
        """Every record of a term has the commands that earlier terms have confirmed."""
        retired = {machine.disk_id for machine in self._term.commands.retired}
        assert retired <= set(record.retired_disk_ids), "a retirement is forgotten"
        if self._term.commands.stopped_at_unix_s is not None:
            assert record.stopped_at_unix_s is not None, "a stop is forgotten"

    def _finish_record(self, leader):
        if leader is self.leader:
            self.handle(events.Recorded())

    def _tick(self):
        self.call_later(events.TICK_INTERVAL_S, self._tick)
        store, now_s = self._store, self.clock.now_s
        # A leader notices a lost lease late, so that two leaders overlap.
        if self.leader and store.holder != self._leader_id and self.clock.random.random() < 0.05:
            self._end_term()
        if self.leader is None and now_s >= store.expires_at_s:
            store.holder = self._leader_id = self._world.create_id("leader")
            self._evidence.start_term()
            self._serve_backup_requests()
            self._term = term = events.Term(
                leader_id=self._leader_id,
                stored_record=store.record,
                stored_epoch=store.epoch,
                mirror=self._world.mirrors.get(self.host),
                is_exclusive=self._world.is_exclusive,
                coordination=Coordination(
                    backup_path="backup" if self._evidence.has_backup else None,
                    store_url=None if self._world.is_exclusive else "store",
                    output_path=self._output_path,
                    has_retire_after=self._retirement_timer is not None,
                ),
                process_started_at_unix_s=self._started_at_s,
                process_id=self.process_id,
                started_at_unix_s=now_s,
                reconnection_wait_s=min(events.RECONNECTION_WAIT_S, self._world.timeout_s / 4),
                may_be_outdated=self._may_be_outdated,
                commands=store.commands.remove_stops(self._earlier_stops),
                evidence=self._evidence,
                earlier_stops=self._earlier_stops,
            )
            self.leader = Leader(self._run, term, now_s)
        if self.leader and store.holder == self._leader_id:
            store.expires_at_s = now_s + LEASE_S
        self._serve_backup_requests()
        self._read_other_coordinators()
        self.handle(events.Tick())
        timer = self.leader and self._retirement_timer
        if timer and (names := timer.list_overdue_machines(self.leader, now_s)):
            self.handle(events.MachinesOverdue(names))

    def _end_term(self):
        for connection in self.connections.values():
            connection.close_from_coordinator()
        self.leader, self.connections, self._reads = None, {}, {}
