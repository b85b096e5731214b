"""A driver for OpenStack's tooz: bastion://HOST:PORT,HOST:PORT/PREFIX?certs=DIR&lease=SECONDS&grace=SECONDS&timeout=SECONDS.

Under the prefix, which is /tooz by default, a group is a directory in "groups", and a member is an
ephemeral file there that holds its capabilities. A lock is that of a file in "locks", and each group
has an election in "leaders". docs/python.md says how the driver differs from others.
"""

import contextlib
import enum
import functools
import os
import threading
from collections.abc import Callable, Iterator
from concurrent import futures
from typing import Any, NamedTuple
from urllib import parse

import tooz
from tooz import coordination, locking, utils

from . import _clock, election, errors
from ._clock import remaining
from .client import Client, connect
from .election import _in_background
from .lock import Lock
from .values import File, Sequencer

Name = bytes | str


def _quote(name: Name) -> str:
    """Turn any name into one level of a path."""
    quoted = parse.quote(name, safe="")
    return quoted.replace(".", "%2E") if quoted in (".", "..") else quoted


def _key(group_id: Name) -> bytes:
    """Return the one form of a name that may be given as str or as bytes."""
    return group_id.encode() if isinstance(group_id, str) else group_id


@contextlib.contextmanager
def _tooz_errors() -> Iterator[None]:
    try:
        yield
    except (errors.Jeopardy, errors.Expired, errors.Closed) as e:
        raise coordination.ToozConnectionError(str(e)) from e
    except errors.PermissionDenied as e:  # even if its outcome is unknown too, it is no timeout, and a retry would not help
        raise tooz.ToozError(str(e)) from e
    except (errors.Unavailable, errors.UnknownOutcome, errors.Overloaded) as e:
        raise coordination.OperationTimedOut(str(e)) from e
    except errors.Error as e:
        raise tooz.ToozError(str(e)) from e


def _as_result(method: Callable[..., Any]) -> Callable[..., Any]:
    """Have a method return what it returns or raises as a result that is already done, as tooz's interface wants."""

    @functools.wraps(method)
    def wrapper(*args: Any, **kwargs: Any) -> Any:
        future: futures.Future[Any] = futures.Future()
        try:
            with _tooz_errors():
                future.set_result(method(*args, **kwargs))
        except tooz.ToozError as e:
            future.set_exception(e)
        return coordination.CoordinatorResult(future)

    return wrapper


def _wait_for(deadline: int) -> float:
    """Return the time until a deadline, as a timeout that the threading module accepts."""
    left = remaining(deadline)
    return threading.TIMEOUT_MAX if left is None else min(left, threading.TIMEOUT_MAX)


@contextlib.contextmanager
def _in_turn(mutex: threading.Lock, deadline: int) -> Iterator[None]:
    """Hold a mutex. In an outage each holder uses up a whole timeout, so nobody waits for all who are ahead."""
    if not mutex.acquire(timeout=_wait_for(deadline)):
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


class _Stage(enum.Enum):
    HELD = enum.auto()  # or lost with its session
    RELEASING = enum.auto()
    UNANSWERED = enum.auto()  # its release has failed, and may be repeated
    RELEASED = enum.auto()  # and is kept only until its with block ends


class _Grant(NamedTuple):
    caller: object  # stands for the thread that asked for it
    stage: _Stage = _Stage.HELD
    in_block: bool = False  # a with block took it, and has yet to end


def _is_live(lock: Lock, grant: _Grant) -> bool:
    """Return whether a grant is neither given up nor lost. One in jeopardy may yet be held."""
    return grant.stage is _Stage.HELD and not isinstance(lock._error(), (errors.Expired, errors.Closed))


class BastionLock(locking.Lock):
    """A tooz lock. Each acquire is a claimant of its own, so it is not reentrant, and threads may share one."""

    def __init__(self, name: Name, path: str, driver: "BastionDriver") -> None:
        super().__init__(name)
        self._path, self._driver = path, driver
        # Oldest first. There are several if they are shared, or if some have been lost.
        self._grants: dict[Lock, _Grant] = {}
        self._mutexes: dict[int, threading.RLock] = {}
        self._local = threading.local()  # unlike current_thread, it tells all of eventlet's green threads apart

    def _mutex(self) -> "threading.RLock":
        """Return what guards changes of the table. A forked worker has its own, since a thread of the parent may have held that."""
        return self._mutexes.setdefault(os.getpid(), threading.RLock())  # a signal handler may release

    def _caller(self) -> object:
        return vars(self._local).setdefault("caller", object())

    def _callers_grants(self, in_block: bool = False) -> list[tuple[Lock, _Grant]]:
        """Return the grants that this thread asked for, newest first. If there are none, return those of all threads, with the held ones last.

        A thread whose grant was lost or released must not take for its own one that another has had since.
        Nor must a forked worker take its parent's.
        """
        grants = [(lock, g) for lock, g in reversed(self._grants.copy().items()) if not lock._driver.forked]
        grants = [(lock, g) for lock, g in grants if g.in_block or not (in_block or g.stage is _Stage.RELEASING)]
        own = [(lock, g) for lock, g in grants if g.caller is self._caller()]
        return own or sorted(grants, key=lambda pair: _is_live(*pair) if in_block else pair[1].stage is _Stage.HELD)

    def __enter__(self, *args: Any, **kwargs: Any) -> "BastionLock":
        self._local.entering = True
        try:
            super().__enter__(*args, **kwargs)
        finally:
            self._local.entering = False
        return self

    def __exit__(self, *raised: object) -> None:
        """End one block. In a pool it may have begun on another thread, and under ExitStack.push with a plain acquire."""
        with self._mutex():
            blocks, grants = self._callers_grants(in_block=True), self._callers_grants()
            own = [(lock, g) for lock, g in blocks + grants if g.caller is self._caller() and (g.in_block or _is_live(lock, g))]
            if not grants:
                return
            lock, grant = (own or blocks or grants)[0]
            self._end_block(lock, grant)
            if grant.stage in (_Stage.RELEASING, _Stage.RELEASED):
                return
            self._set_stage(lock, _Stage.RELEASING)
        self._settle(lock)

    def _end_block(self, lock: Lock, grant: _Grant) -> None:
        self._grants[lock] = grant._replace(in_block=False)
        self._set_stage(lock, grant.stage)

    def _set_stage(self, lock: Lock, stage: _Stage) -> None:
        if grant := self._grants.get(lock):  # or else a signal handler has just released it
            self._grants[lock] = grant._replace(stage=stage)
            if stage is _Stage.RELEASED and not grant.in_block:
                self._grants.pop(lock, None)

    def acquire(self, blocking: bool | float = True, shared: bool = False, timeout: float | None = None) -> bool:
        wait, limit = utils.convert_blocking(blocking)
        limit = timeout if limit is None else limit
        wait = wait and limit != 0
        deadline = _clock.deadline(limit if wait else self._driver.timeout)
        with _tooz_errors():
            client = self._driver.client()  # which has the driver's timeout, since a short limit might never be enough
            try:
                lock = client.lock(self._path, shared=shared, create=True, wait=wait, timeout=remaining(deadline))
            except (errors.Busy, errors.Unavailable) as e:
                if wait or isinstance(e, errors.Busy):
                    return False
                raise
        with self._mutex():
            in_block = getattr(self._local, "entering", False)
            for earlier, grant in self._callers_grants(in_block=True)[:1]:
                if not in_block and grant.caller is self._caller() and not _is_live(earlier, grant):  # the block takes its lock again
                    in_block = True
                    self._end_block(earlier, grant if grant.stage is _Stage.RELEASING else grant._replace(stage=_Stage.RELEASED))
            self._grants[lock] = _Grant(self._caller(), in_block=in_block)
        return True

    def release(self) -> bool:
        """Return false if the lock was not held, or was lost with its session. After an error, the next call is for the same grant."""
        with self._mutex():
            lock = next((lock for lock, g in self._callers_grants() if g.stage in (_Stage.HELD, _Stage.UNANSWERED)), None)
            if lock is None:
                return False
            self._set_stage(lock, _Stage.RELEASING)
        return self._settle(lock)

    def _settle(self, lock: Lock) -> bool:
        stage = _Stage.UNANSWERED
        try:
            released = self._release(lock)
            stage = _Stage.RELEASED
        finally:
            with self._mutex():
                self._set_stage(lock, stage)
        return released

    def _release(self, lock: Lock) -> bool:
        deadline = self._driver._deadline()
        with _tooz_errors():
            try:
                lock.release(remaining(deadline))
            except (errors.Expired, errors.Closed):
                return False
        # Services make a lock for each object that they manage, and the files would pile
        # up. A lock goes by its path, so one that another has taken outlasts its file.
        with contextlib.suppress(errors.Error, tooz.ToozError):
            self._driver._client_by(deadline).delete(self._path, timeout=remaining(deadline))
        return True

    def is_still_owner(self) -> bool:
        return any(lock.held for lock, _ in self._callers_grants())

    @property
    def acquired(self) -> bool:
        return self.is_still_owner()

    @property
    def sequencer(self) -> Sequencer | None:
        """The proof of the caller's latest grant, for fencing. Tooz's interface has nothing like it."""
        return next((lock.sequencer for lock, grant in self._callers_grants() if grant.stage is _Stage.HELD), None)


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
        options = utils.collapse(options)
        self.timeout = float(options.get("timeout", 10))
        self._prefix = parsed_url.path.rstrip("/") or "/tooz"
        self._connect = functools.partial(
            connect,
            parsed_url.netloc or "localhost:7400",
            certs=options.get("certs"),
            principal=options.get("principal"),
            lease=float(options.get("lease", 0)),
            grace=float(options.get("grace", 0)),
            timeout=self.timeout,
        )
        self._client: Client | None = None
        self._stopping = False
        self._pid, self._reopening = os.getpid(), threading.Lock()
        self._memberships: dict[bytes, _Membership] = {}
        # A group's membership is changed, in the cell and here together, under its mutex. Otherwise
        # a heartbeat could undo a leave, or write capabilities that have since been replaced.
        self._mutexes: dict[bytes, threading.Lock] = {}
        self._last_changes: dict[bytes, futures.Future[Any]] = {}  # of each membership; see _change
        self._leaving: set[bytes] = set()  # groups whose leave has yet to be confirmed
        # By client too, since a thread may record a term after another has replaced the session that it was lost with.
        self._terms: dict[tuple[Client | None, bytes], election.Term] = {}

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
            self._pid, self._reopening, self._mutexes, self._last_changes = os.getpid(), threading.Lock(), {}, {}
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
        with _in_turn(self._mutexes.setdefault(_key(group_id), threading.Lock()), deadline):
            last = self._last_changes.get(_key(group_id))
            if last:
                try:
                    last.exception(_wait_for(deadline))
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
            outcome.result(_wait_for(deadline))
        except futures.TimeoutError:
            raise errors.UnknownOutcome("the cell has yet to confirm the change, which goes on") from None

    def heartbeat(self) -> float:
        """Replace a session that has expired, and join its groups again. Its locks and terms are lost for good."""
        deadline = self._deadline()
        try:
            with _tooz_errors():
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
        return f"{self._prefix}/groups/{_quote(group_id)}"

    def _member(self, group_id: Name, member_id: Name) -> str:
        return f"{self._group(group_id)}/{_quote(member_id)}"

    def _read_member(self, group_id: Name, member_id: Name, deadline: int) -> File:
        try:
            return self._client_by(deadline).read(self._member(group_id, member_id), timeout=remaining(deadline))
        except errors.NotFound:
            raise coordination.MemberNotJoined(group_id, member_id) from None

    def _names(self, path: str) -> set[bytes]:
        deadline = self._deadline()
        return {parse.unquote_to_bytes(name) for name in self._client_by(deadline).list(path, timeout=remaining(deadline)).names}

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
    def get_groups(self) -> set[bytes]:
        try:
            return self._names(f"{self._prefix}/groups")
        except errors.NotFound:
            return set()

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
    def get_members(self, group_id: Name) -> set[bytes]:
        try:
            return self._names(self._group(group_id))
        except errors.NotFound:
            raise coordination.GroupNotCreated(group_id) from None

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
        return f"{self._prefix}/leaders/{_quote(group_id)}"

    def run_watchers(self, timeout: float | None = None) -> list[Any]:
        results: list[Any] = super().run_watchers(timeout)
        self.run_elect_coordinator()
        return results

    def run_elect_coordinator(self) -> None:
        deadline = self._deadline()
        for group_id, hooks in list(self._hooks_elected_leader.items()):
            with _tooz_errors():
                client, path = self._client_by(deadline), self._election(group_id)
                # The leader's file is cached, so a candidate that is not needed costs the cell nothing.
                if (client, _key(group_id)) in self._terms or election.current(client, path, timeout=remaining(deadline)):
                    continue
                try:
                    term = election.campaign(client, path, _quote(self._member_id), wait=False, timeout=remaining(deadline))
                except errors.Busy:
                    continue
                self._terms[client, _key(group_id)] = term
            began = _clock.now()
            hooks.run(coordination.LeaderElected(group_id, self._member_id))
            deadline += _clock.now() - began  # the application's time is its own

    def stand_down_group_leader(self, group_id: Name) -> bool:
        self._forget_parent()
        term = self._terms.pop((self._client, _key(group_id)), None)
        if term:
            with _tooz_errors(), contextlib.suppress(errors.Expired, errors.Closed):
                term.resign(timeout=self.timeout)
        return term is not None

    @_as_result
    def get_leader(self, group_id: Name) -> bytes | None:
        deadline = self._deadline()
        leader = election.current(self._client_by(deadline), self._election(group_id), timeout=remaining(deadline))
        return parse.unquote_to_bytes(leader.address) if leader else None

    def get_lock(self, name: Name) -> BastionLock:
        return BastionLock(name, f"{self._prefix}/locks/{_quote(name)}", self)
