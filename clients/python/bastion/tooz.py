"""A driver for OpenStack's tooz: bastion://HOST:PORT,HOST:PORT/PREFIX?certs=DIR&lease=SECONDS&grace=SECONDS&zone=NAME&timeout=SECONDS.

Under the prefix, which is /tooz by default, a group is a directory in "groups", and a member is an
ephemeral file there that holds its capabilities. A lock is that of a file in "locks", and each group
has an election in "leaders". docs/python.md says how the driver differs from others.
"""

import contextlib
import functools
import os
import threading
from collections.abc import Callable, Iterator
from concurrent import futures
from typing import Any, NamedTuple
from urllib import parse
from weakref import WeakKeyDictionary, WeakValueDictionary

import tooz
from tooz import coordination, utils

from . import _clock, election, errors
from ._clock import remaining
from ._tooz_calls import tooz_errors, wait_for
from ._tooz_lock import BastionLock as BastionLock
from ._tooz_names import Name, Names, lock_level, quote, unquote
from ._tooz_names import key as _key
from ._tooz_options import read_options
from .client import Client, connect
from .election import _in_background
from .values import File


def _as_result(method: Callable[..., Any]) -> Callable[..., Any]:
    """Have a method return what it returns or raises as a result that is already done, as tooz's interface wants."""

    @functools.wraps(method)
    def wrapper(*args: Any, **kwargs: Any) -> Any:
        future: futures.Future[Any] = futures.Future()
        try:
            with tooz_errors():
                future.set_result(method(*args, **kwargs))
        except tooz.ToozError as e:
            future.set_exception(e)
        return coordination.CoordinatorResult(future)

    return wrapper


@contextlib.contextmanager
def _in_turn(mutex: threading.Lock, deadline: int) -> Iterator[None]:
    """Hold a mutex. In an outage each holder uses up a whole timeout, so nobody waits for all who are ahead."""
    if not mutex.acquire(timeout=wait_for(deadline)):
        raise errors.Unavailable("no answer from the cell within the timeout")
    try:
        yield
    finally:
        mutex.release()


def _await_deletion(client: Client, path: str, deadline: int) -> None:
    with client.watch(path, timeout=remaining(deadline)) as watcher:
        instance = None
        while event := watcher.get(remaining(deadline)):
            if event.file is None or instance not in (None, event.file.stat.instance):
                return
            instance = event.file.stat.instance
    raise errors.UnknownOutcome("the member is listed until the cell ends its lost session; the leave goes on")


class _Membership(NamedTuple):
    """A group that the coordinator means to be in."""

    capabilities: bytes
    client: Client  # with whose session it joined. If that has been replaced, the next heartbeat joins again.


class BastionDriver(coordination.CoordinationDriverCachedRunWatchers):
    """Coordinates through a Bastion cell. The session renews itself, so heartbeat is needed only to recover from its loss."""

    CHARACTERISTICS = (
        coordination.Characteristics.NON_TIMEOUT_BASED,  # in tooz's sense, as for ZooKeeper: nothing lapses for want of heartbeat
        coordination.Characteristics.DISTRIBUTED_ACROSS_THREADS,
        coordination.Characteristics.DISTRIBUTED_ACROSS_PROCESSES,
        coordination.Characteristics.DISTRIBUTED_ACROSS_HOSTS,
        coordination.Characteristics.LINEARIZABLE,
        coordination.Characteristics.SEQUENTIAL,
        coordination.Characteristics.SAME_VIEW_ACROSS_CLIENTS,
    )

    def __init__(self, member_id: Name, parsed_url: parse.SplitResult, options: dict[str, Any]) -> None:
        super().__init__(member_id, parsed_url, options)
        settings = read_options(parsed_url, options)
        self.timeout = settings.timeout
        self._prefix = parsed_url.path.rstrip("/") or "/tooz"
        self._connect = functools.partial(
            connect,
            parse.unquote(parsed_url.netloc) or "localhost:7400",
            certs=settings.certs,
            principal=settings.principal,
            lease=settings.lease,
            grace=settings.grace,
            zone=settings.zone,
            timeout=self.timeout,
        )
        self._client: Client | None = None
        self._stopping = False
        self._pid, self._reopening = os.getpid(), threading.Lock()
        self._memberships: dict[bytes, _Membership] = {}
        # A group's membership is changed, in the cell and here together, under its mutex. Otherwise
        # a heartbeat could undo a leave, or write capabilities that have since been replaced.
        self._mutexes: WeakValueDictionary[bytes, threading.Lock] = WeakValueDictionary()
        self._finding_mutex = threading.Lock()
        self._last_changes: WeakValueDictionary[bytes, futures.Future[Any]] = WeakValueDictionary()  # while under way; see _change
        self._leaving: set[bytes] = set()  # groups whose leave has yet to be confirmed
        # By client too, since a thread may record a term after another has replaced the session that it was lost with.
        self._terms: dict[tuple[Client | None, bytes], election.Term] = {}
        self._untold: WeakKeyDictionary[election.Term, Iterator[Callable[[Any], object]]] = WeakKeyDictionary()  # each term's hooks

    def _start(self) -> None:
        try:
            self._client = self._connect()
        except errors.Error as e:
            raise coordination.ToozConnectionError(str(e)) from e

    def stop(self) -> None:
        """Tooz waits here for its heart, which repeats a heartbeat for as long as that raises."""
        self._stopping = True
        try:
            self._stop()  # first, which ends the calls of a heartbeat that is under way
            super().stop()
        finally:
            self._stopping = False

    def _stop(self) -> None:
        client, self._client = self._client, None
        self._memberships, self._leaving, self._terms = {}, set(), {}
        if client:
            with contextlib.suppress(errors.Unavailable):  # the lease will end the session
                client.close(timeout=self.timeout)

    def _deadline(self) -> int:
        """Return when a call that begins now must end. All of its steps share that."""
        return _clock.deadline(self.timeout)

    def client(self) -> Client:
        """Return the client. One that has expired, or is the parent's of a forked process, is first replaced."""
        return self._client_by(self._deadline())

    def _client_by(self, deadline: int) -> Client:
        self._forget_parent()
        with _in_turn(self._reopening, deadline):
            lost = self._client
            if lost and lost.state.final:
                self._replace(lost, deadline)
            client = self._client
        if client is None:
            raise tooz.ToozError("the coordinator has not been started")
        return client

    def _forget_parent(self) -> None:
        if self._pid != os.getpid():  # the groups and terms are the parent's, and its threads may have held the mutexes
            self._pid, self._reopening, self._finding_mutex = os.getpid(), threading.Lock(), threading.Lock()
            self._mutexes, self._last_changes = WeakValueDictionary(), WeakValueDictionary()
            self._memberships, self._leaving, self._terms = {}, set(), {}

    def _replace(self, lost: Client, deadline: int) -> None:
        client = lost.reopen(timeout=remaining(deadline))
        if self._client is lost:
            self._terms, self._client = {}, client  # in this order, or a term of the new client could be dropped
        else:  # the coordinator was stopped meanwhile
            client.close(timeout=remaining(deadline))

    @contextlib.contextmanager
    def _changing_membership(self, group_id: Name, deadline: int) -> Iterator[Client]:
        self._forget_parent()
        with _in_turn(self._finding_mutex, deadline):
            mutex = self._mutexes.setdefault(_key(group_id), threading.Lock())
        with _in_turn(mutex, deadline):
            last = self._last_changes.get(_key(group_id))
            if last:
                try:
                    last.exception(wait_for(deadline))
                except futures.TimeoutError:
                    raise errors.Unavailable("the cell has yet to answer an earlier change of this membership") from None
            yield self._client_by(deadline)

    def _change(self, group_id: Name, deadline: int, method: Callable[..., Any], *args: Any, **kwargs: Any) -> None:
        """Call a method of the client that changes a member's file. The caller is in _changing_membership.

        A change that has been given up may yet land, even after a later one. So none is given up:
        the deadline ends only the wait, and the group's next change begins when this one has been answered.
        """
        outcome = self._last_changes[_key(group_id)] = _in_background(functools.partial(method, *args, **kwargs))
        try:
            outcome.result(wait_for(deadline))
        except futures.TimeoutError:
            raise errors.UnknownOutcome("the cell has yet to confirm the change, which goes on") from None

    def heartbeat(self) -> float:
        """Replace a session that has expired, and join its groups again. Its locks and terms are lost for good."""
        deadline = self._deadline()
        try:
            with tooz_errors():
                client = self._client_by(deadline)
                for group_id, membership in self._memberships.copy().items():
                    if membership.client is not client:
                        self._join_again(group_id, deadline)
        except tooz.ToozError:
            if self._stopping:
                return self.timeout
            raise
        return client.lease().granted

    def _join_again(self, group_id: bytes, deadline: int) -> None:
        path = self._member(group_id, self._member_id)
        with self._changing_membership(group_id, deadline) as client:
            membership = self._memberships.get(group_id)
            if membership is None or membership.client is client:
                return
            generation = 0
            with contextlib.suppress(errors.NotFound):
                generation = client.fetch(path, timeout=remaining(deadline)).stat.generation
            try:
                self._change(group_id, deadline, client.write, path, membership.capabilities, ephemeral=True, if_generation=generation)
                self._memberships[group_id] = membership._replace(client=client)
            except (errors.PermissionDenied, errors.Conflict):
                pass  # the cell has yet to end the old session, or has just done so
            except errors.NotFound:
                self._memberships.pop(group_id, None)  # the group has been deleted

    # Groups.

    def _group(self, group_id: Name) -> str:
        return f"{self._prefix}/groups/{quote(group_id)}"

    def _member(self, group_id: Name, member_id: Name) -> str:
        return f"{self._group(group_id)}/{quote(member_id)}"

    def _read_member(self, group_id: Name, member_id: Name, deadline: int) -> File:
        try:
            return self._client_by(deadline).read(self._member(group_id, member_id), timeout=remaining(deadline))
        except errors.NotFound:
            raise coordination.MemberNotJoined(group_id, member_id) from None

    def _names(self, path: str, deadline: int) -> Names:
        """Names come back as this member's id was given, since tooz's partitioner and applications compare them with that."""
        levels = self._client_by(deadline).list(path, timeout=remaining(deadline)).names
        return Names(unquote(level, like=self._member_id) for level in levels)

    @_as_result
    def create_group(self, group_id: Name) -> None:
        deadline = self._deadline()
        client = self._client_by(deadline)
        client.mkdir(f"{self._prefix}/groups", parents=True, timeout=remaining(deadline))
        try:
            client.mkdir(self._group(group_id), timeout=remaining(deadline))
        except errors.Exists:
            raise coordination.GroupAlreadyExist(group_id) from None

    @_as_result
    def delete_group(self, group_id: Name) -> None:
        deadline = self._deadline()
        try:
            self._client_by(deadline).delete(self._group(group_id), timeout=remaining(deadline))
        except errors.NotFound:
            raise coordination.GroupNotCreated(group_id) from None
        except errors.NotEmpty:
            raise coordination.GroupNotEmpty(group_id) from None

    @_as_result
    def get_groups(self) -> Names:
        try:
            return self._names(f"{self._prefix}/groups", self._deadline())
        except errors.NotFound:
            return Names()

    @_as_result
    def join_group(self, group_id: Name, capabilities: object = b"") -> None:
        deadline, key, data = self._deadline(), _key(group_id), utils.dumps(capabilities)
        with self._changing_membership(group_id, deadline) as client:
            try:
                self._change(group_id, deadline, client.create, self._member(group_id, self._member_id), data, ephemeral=True)
            except errors.NotFound:
                raise coordination.GroupNotCreated(group_id) from None
            except errors.Exists:
                raise coordination.MemberAlreadyExist(group_id, self._member_id) from None
            except errors.UnknownOutcome:  # it may be a member, and a second try would only say so
                earlier = self._memberships.get(key)
                if earlier is None or earlier.client is not client:  # or else the file was there, and the join has failed
                    self._note_unconfirmed(key, data, client)
                raise
            self._memberships[key] = _Membership(data, client)

    def _note_unconfirmed(self, key: bytes, capabilities: bytes, client: Client) -> None:
        """Note capabilities that others may have seen, so that older ones never come back. A join that was due is still due."""
        earlier = self._memberships.get(key)
        self._memberships[key] = _Membership(capabilities, earlier.client if earlier else client)

    @_as_result
    def leave_group(self, group_id: Name) -> None:
        deadline, key, path = self._deadline(), _key(group_id), self._member(group_id, self._member_id)
        with self._changing_membership(group_id, deadline) as client:
            if self._memberships.pop(key, None):
                self._leaving.add(key)
            try:
                self._change(group_id, deadline, client.delete, path)
            except errors.NotFound:
                self._leaving.discard(key)
                raise coordination.MemberNotJoined(group_id, self._member_id) from None
            except errors.PermissionDenied as e:
                if key not in self._leaving:
                    raise tooz.NotImplemented(f"a coordinator cannot remove another's membership: {e}") from e
                _await_deletion(client, path, deadline)  # the file is that of our lost session, and will go with it
            self._leaving.discard(key)

    @_as_result
    def get_members(self, group_id: Name) -> Names:
        return self._members(group_id, self._deadline())

    def _members(self, group_id: Name, deadline: int) -> Names:
        try:
            return self._names(self._group(group_id), deadline)
        except errors.NotFound:
            raise coordination.GroupNotCreated(group_id) from None

    @_as_result
    def get_members_with_capabilities(self, group_id: Name) -> dict[Name, Any]:
        """A member that gave no capabilities has None."""
        deadline = self._deadline()
        members = {}
        for member_id in self._members(group_id, deadline):
            with contextlib.suppress(coordination.MemberNotJoined):  # it has just left
                capabilities = utils.loads(self._read_member(group_id, member_id, deadline).data)
                members[member_id] = None if capabilities == b"" else capabilities
        return members

    @_as_result
    def get_member_capabilities(self, group_id: Name, member_id: Name) -> Any:
        return utils.loads(self._read_member(group_id, member_id, self._deadline()).data)

    @_as_result
    def get_member_info(self, group_id: Name, member_id: Name) -> dict[str, Any]:
        """A cell keeps no times, so created_at and updated_at are None."""
        capabilities = utils.loads(self._read_member(group_id, member_id, self._deadline()).data)
        return {"capabilities": capabilities, "created_at": None, "updated_at": None}

    @_as_result
    def update_capabilities(self, group_id: Name, capabilities: object) -> None:
        deadline, key, data = self._deadline(), _key(group_id), utils.dumps(capabilities)
        with self._changing_membership(group_id, deadline) as client:
            path = self._member(group_id, self._member_id)
            instance = self._read_member(group_id, self._member_id, deadline).stat.instance
            try:
                self._change(group_id, deadline, client.write, path, data, ephemeral=True, if_instance=instance)
            except errors.Gone:
                raise coordination.MemberNotJoined(group_id, self._member_id) from None
            except errors.UnknownOutcome:
                if key in self._memberships:
                    self._note_unconfirmed(key, data, client)
                raise
            self._memberships[key] = _Membership(data, client)

    # Elections and locks.

    def _election(self, group_id: Name) -> str:
        return f"{self._prefix}/leaders/{quote(group_id)}"

    def run_watchers(self, timeout: float | None = None) -> list[Any]:
        results: list[Any] = super().run_watchers(timeout)
        self.run_elect_coordinator()
        return results

    def run_elect_coordinator(self) -> None:
        deadline = self._deadline()
        for group_id, hooks in list(self._hooks_elected_leader.items()):
            with tooz_errors():
                term = self._term(group_id, deadline)
            if term is None:
                continue
            began = _clock.now()
            untold = self._untold.setdefault(term, iter(list(hooks)))
            # Any hook may take long. In jeopardy the rest wait for a later call, and the term is kept for those that have run.
            while term.leading and (hook := next(untold, None)) is not None:
                if hook in hooks:
                    hook(coordination.LeaderElected(group_id, self._member_id))
            deadline += _clock.now() - began  # the application's time is its own

    def _term(self, group_id: Name, deadline: int) -> election.Term | None:
        """Return this member's term, for which it campaigns if nobody leads."""
        client, path = self._client_by(deadline), self._election(group_id)
        term = self._terms.get((client, _key(group_id)))
        # The leader's file is cached, so a candidate that is not needed costs the cell nothing.
        if term or election._read_leader(client, path, timeout=remaining(deadline)):
            return term
        with contextlib.suppress(errors.Busy):
            term = election.campaign(client, path, quote(self._member_id), wait=False, timeout=remaining(deadline))
            self._terms[client, _key(group_id)] = term
        return term

    def stand_down_group_leader(self, group_id: Name) -> bool:
        self._forget_parent()
        term = self._terms.pop((self._client, _key(group_id)), None)
        if term:
            with tooz_errors(), contextlib.suppress(errors.Expired, errors.Closed):
                term.resign(timeout=self.timeout)
                return True
        return False

    @_as_result
    def get_leader(self, group_id: Name) -> Name | None:
        deadline = self._deadline()
        leader = election._read_leader(self._client_by(deadline), self._election(group_id), timeout=remaining(deadline))
        return unquote(leader.address, like=self._member_id) if leader else None

    def get_lock(self, name: Name) -> BastionLock:
        with tooz_errors():
            return BastionLock(name, f"{self._prefix}/locks/{lock_level(name)}", self)
