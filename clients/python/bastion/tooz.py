"""A driver for OpenStack's tooz: bastion://HOST:PORT,HOST:PORT/PREFIX?certs=DIR&lease=SECONDS&timeout=SECONDS.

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
from typing import Any
from urllib import parse

import tooz
from tooz import coordination, locking, utils

from . import election, errors
from .client import Client, connect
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
    except (errors.Unavailable, errors.UnknownOutcome, errors.Overloaded) as e:
        raise coordination.OperationTimedOut(str(e)) from e
    except (errors.Jeopardy, errors.Expired, errors.Closed) as e:
        raise coordination.ToozConnectionError(str(e)) from e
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


class BastionLock(locking.Lock):
    """A tooz lock. Each acquire is a claimant of its own, so it is not reentrant, and threads may share one."""

    def __init__(self, name: Name, path: str, driver: "BastionDriver") -> None:
        super().__init__(name)
        self._path, self._driver = path, driver
        # Each with the thread that asked for it, oldest first. There are several if they are shared, or if some have been lost.
        self._grants: dict[Lock, threading.Thread] = {}

    def _callers_grants(self) -> list[Lock]:
        """Return the grants that this thread asked for or, if there are none, those of all threads.

        A thread whose grant was lost with a session must not take for its own one that another has had since.
        """
        grants = self._grants.copy()
        return [lock for lock, thread in grants.items() if thread is threading.current_thread()] or list(grants)

    def acquire(self, blocking: bool | float = True, shared: bool = False, timeout: float | None = None) -> bool:
        wait, limit = utils.convert_blocking(blocking)
        limit = timeout if limit is None else limit
        wait = wait and limit != 0
        with _tooz_errors():
            client = self._driver.client()
            try:
                lock = client.lock(self._path, shared=shared, create=True, wait=wait, timeout=limit if wait else self._driver.timeout)
            except (errors.Busy, errors.Unavailable) as e:
                if wait or isinstance(e, errors.Busy):
                    return False
                raise
        self._grants[lock] = threading.current_thread()
        return True

    def release(self) -> bool:
        """Return false if the lock was not held, or was lost with its session."""
        for lock in reversed(self._callers_grants()):
            if self._grants.pop(lock, None):  # or else another thread is releasing it
                return self._release(lock)
        return False

    def _release(self, lock: Lock) -> bool:
        with _tooz_errors():
            try:
                lock.release(self._driver.timeout)
            except (errors.Expired, errors.Closed):
                return False
        # Services make a lock for each object that they manage, and the files would pile
        # up. A lock goes by its path, so one that another has taken outlasts its file.
        with contextlib.suppress(errors.Error, tooz.ToozError):
            self._driver.client().delete(self._path, timeout=self._driver.timeout)
        return True

    def is_still_owner(self) -> bool:
        return any(lock.held for lock in self._callers_grants())

    @property
    def acquired(self) -> bool:
        return self.is_still_owner()

    @property
    def sequencer(self) -> Sequencer | None:
        """The proof of the caller's latest grant, for fencing. Tooz's interface has nothing like it."""
        return next((lock.sequencer for lock in reversed(self._callers_grants())), None)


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
            timeout=self.timeout,
        )
        self._client: Client | None = None
        self._pid, self._reopening = os.getpid(), threading.Lock()
        self._membership = threading.Lock()  # keeps a heartbeat from undoing a leave
        self._capabilities: dict[bytes, bytes] = {}  # by the groups that it means to be in
        self._rejoin: set[bytes] = set()  # those of them that it lost with a session
        self._terms: dict[bytes, election.Term] = {}

    def _start(self) -> None:
        try:
            self._client = self._connect()
        except errors.Error as e:
            raise coordination.ToozConnectionError(str(e)) from e

    def _stop(self) -> None:
        client, self._client = self._client, None
        self._capabilities, self._rejoin, self._terms = {}, set(), {}
        if client:
            with contextlib.suppress(errors.Unavailable):  # the lease will end the session
                client.close(timeout=self.timeout)

    def client(self) -> Client:
        """Return the client. One that has expired, or is the parent's of a forked process, is first replaced."""
        if self._pid != os.getpid():  # the groups and terms are the parent's, and its threads may have held the mutexes
            self._pid, self._reopening, self._membership = os.getpid(), threading.Lock(), threading.Lock()
            self._capabilities, self._rejoin, self._terms = {}, set(), {}
        with self._in_turn(self._reopening):
            lost = self._client
            if lost and lost.state.final:
                self._replace(lost)
            client = self._client
        if client is None:
            raise tooz.ToozError("the coordinator has not been started")
        return client

    def _replace(self, lost: Client) -> None:
        client = lost.reopen(timeout=self.timeout)
        if self._client is lost:
            self._client, self._rejoin, self._terms = client, set(self._capabilities), {}
        else:  # the coordinator was stopped meanwhile
            client.close(timeout=self.timeout)

    @contextlib.contextmanager
    def _in_turn(self, mutex: threading.Lock) -> Iterator[None]:
        """Hold a mutex. In an outage each holder uses up a whole timeout, so nobody waits for all who are ahead."""
        if not mutex.acquire(timeout=self.timeout):
            raise errors.Unavailable("no answer from the cell within the timeout")
        try:
            yield
        finally:
            mutex.release()

    def heartbeat(self) -> float:
        """Replace a session that has expired, and join its groups again. Its locks and terms are lost for good."""
        with _tooz_errors():
            client = self.client()
            for group_id in self._rejoin.copy():
                with self._in_turn(self._membership):
                    self._join_again(group_id)
        return client.lease().granted

    def _join_again(self, group_id: bytes) -> None:
        try:
            self._write_member(group_id, self._capabilities[group_id])
        except errors.PermissionDenied:
            return  # the cell has yet to end the old session
        except (errors.NotFound, KeyError):
            self._capabilities.pop(group_id, None)  # the group has been deleted, or left
        self._rejoin.discard(group_id)

    # Groups.

    def _group(self, group_id: Name) -> str:
        return f"{self._prefix}/groups/{_quote(group_id)}"

    def _member(self, group_id: Name, member_id: Name) -> str:
        return f"{self._group(group_id)}/{_quote(member_id)}"

    def _write_member(self, group_id: Name, capabilities: bytes, if_instance: int | None = None) -> None:
        path = self._member(group_id, self._member_id)
        self.client().write(path, capabilities, ephemeral=True, if_instance=if_instance, timeout=self.timeout)

    def _read_member(self, group_id: Name, member_id: Name) -> File:
        try:
            return self.client().read(self._member(group_id, member_id), timeout=self.timeout)
        except errors.NotFound:
            raise coordination.MemberNotJoined(group_id, member_id) from None

    def _names(self, path: str) -> set[bytes]:
        return {parse.unquote_to_bytes(name) for name in self.client().list(path, timeout=self.timeout).names}

    @_as_result
    def create_group(self, group_id: Name) -> None:
        client = self.client()
        client.mkdir(f"{self._prefix}/groups", parents=True, timeout=self.timeout)
        try:
            client.mkdir(self._group(group_id), timeout=self.timeout)
        except errors.Exists:
            raise coordination.GroupAlreadyExist(group_id) from None

    @_as_result
    def delete_group(self, group_id: Name) -> None:
        try:
            self.client().delete(self._group(group_id), timeout=self.timeout)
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
        data = utils.dumps(capabilities)
        try:
            self.client().create(self._member(group_id, self._member_id), data, ephemeral=True, timeout=self.timeout)
        except errors.NotFound:
            raise coordination.GroupNotCreated(group_id) from None
        except errors.Exists:
            raise coordination.MemberAlreadyExist(group_id, self._member_id) from None
        except errors.UnknownOutcome:
            self._capabilities.setdefault(_key(group_id), data)  # it may be a member, and a second try would only say so
            raise
        self._capabilities[_key(group_id)] = data

    @_as_result
    def leave_group(self, group_id: Name) -> None:
        client = self.client()
        with self._in_turn(self._membership):
            joined = self._capabilities.pop(_key(group_id), None) is not None
        try:
            client.delete(self._member(group_id, self._member_id), timeout=self.timeout)
        except errors.NotFound:
            raise coordination.MemberNotJoined(group_id, self._member_id) from None
        except errors.PermissionDenied as e:
            if not joined:  # or else the file is that of our expired session, and will go with it
                raise tooz.NotImplemented(f"a coordinator cannot remove another's membership: {e}") from e

    @_as_result
    def get_members(self, group_id: Name) -> set[bytes]:
        try:
            return self._names(self._group(group_id))
        except errors.NotFound:
            raise coordination.GroupNotCreated(group_id) from None

    @_as_result
    def get_member_capabilities(self, group_id: Name, member_id: Name) -> Any:
        return utils.loads(self._read_member(group_id, member_id).data)

    @_as_result
    def get_member_info(self, group_id: Name, member_id: Name) -> dict[str, Any]:
        """A cell keeps no times, so created_at and updated_at are None."""
        return {"capabilities": utils.loads(self._read_member(group_id, member_id).data), "created_at": None, "updated_at": None}

    @_as_result
    def update_capabilities(self, group_id: Name, capabilities: object) -> None:
        data = utils.dumps(capabilities)
        try:
            self._write_member(group_id, data, self._read_member(group_id, self._member_id).stat.instance)
        except errors.Gone:
            raise coordination.MemberNotJoined(group_id, self._member_id) from None
        self._capabilities[_key(group_id)] = data

    # Elections and locks.

    def _election(self, group_id: Name) -> str:
        return f"{self._prefix}/leaders/{_quote(group_id)}"

    def run_watchers(self, timeout: float | None = None) -> list[Any]:
        results: list[Any] = super().run_watchers(timeout)
        self.run_elect_coordinator()
        return results

    def run_elect_coordinator(self) -> None:
        for group_id, hooks in list(self._hooks_elected_leader.items()):
            with _tooz_errors():
                client, path = self.client(), self._election(group_id)
                # The leader's file is cached, so a candidate that is not needed costs the cell nothing.
                if _key(group_id) in self._terms or election.current(client, path, timeout=self.timeout):
                    continue
                try:
                    term = election.campaign(client, path, _quote(self._member_id), wait=False, timeout=self.timeout)
                except errors.Busy:
                    continue
                self._terms[_key(group_id)] = term
            hooks.run(coordination.LeaderElected(group_id, self._member_id))

    def stand_down_group_leader(self, group_id: Name) -> bool:
        term = self._terms.pop(_key(group_id), None)
        if term:
            with _tooz_errors(), contextlib.suppress(errors.Expired, errors.Closed):
                term.resign(timeout=self.timeout)
        return term is not None

    @_as_result
    def get_leader(self, group_id: Name) -> bytes | None:
        leader = election.current(self.client(), self._election(group_id), timeout=self.timeout)
        return parse.unquote_to_bytes(leader.address) if leader else None

    def get_lock(self, name: Name) -> BastionLock:
        return BastionLock(name, f"{self._prefix}/locks/{_quote(name)}", self)
