"""The steps of an atomic change, for Client.commit.

A step may have guards, which are tested at the very moment at which the change takes effect:

    if_generation  Raise Conflict unless the node has this generation or, for 0, is absent.
    if_instance    Raise Gone unless the node is this instance: one that was deleted and made again is another.
    if_held        Raise Stale unless the grant that this sequencer stands for is in force.

With parents, missing directories above the path are made. An ephemeral file lasts only as long as
this session, and no other session may write or delete it. Data that is a str is encoded as UTF-8.
"""

from dataclasses import dataclass

from . import errors
from ._core import messages
from ._core.protocol import MAX_FILE, MAX_SUFFIX, OpKind, check_path
from .values import ACL, Sequencer

__all__ = ["Op", "add", "check", "create", "create_sequential", "delete", "mkdir", "set_acl", "write"]


@dataclass(frozen=True)
class Op:
    """One step. Make it with the functions of this module."""

    _message: messages.Op


def write(
    path: str,
    data: bytes | str,
    *,
    parents: bool = False,
    ephemeral: bool = False,
    if_generation: int | None = None,
    if_instance: int | None = None,
    if_held: Sequencer | None = None,
) -> Op:
    """Replace a file's contents, and create it if need be."""
    return _guarded(messages.Op(OpKind.WRITE, path, _bytes(data), parents, ephemeral), if_generation, if_instance, if_held)


def create(path: str, data: bytes | str = b"", *, parents: bool = False, ephemeral: bool = False, if_held: Sequencer | None = None) -> Op:
    """Make a file, or raise Exists."""
    return _guarded(messages.Op(OpKind.CREATE, path, _bytes(data), parents, ephemeral), None, None, if_held)


def create_sequential(
    prefix: str, data: bytes | str = b"", *, parents: bool = False, ephemeral: bool = False, if_held: Sequencer | None = None
) -> Op:
    """Make a file whose path is the prefix and a suffix. Suffixes sort in the order in which their files were made, and never repeat."""
    return _guarded(messages.Op(OpKind.CREATE, prefix, _bytes(data), parents, ephemeral, sequential=True), None, None, if_held)


def add(path: str, delta: int = 1, *, parents: bool = False, if_generation: int | None = None, if_held: Sequencer | None = None) -> Op:
    """Add to the decimal number in a file, or to 0 if it is absent or empty. Raise Invalid if it holds anything else."""
    if not isinstance(delta, int) or not -(1 << 63) <= delta < 1 << 63:
        raise errors.Invalid(f"the amount to add must be a whole number of 64 bits, not {delta!r:.60}")
    return _guarded(messages.Op(OpKind.ADD, path, parents=parents, delta=delta % (1 << 64)), if_generation, None, if_held)


def mkdir(path: str, *, parents: bool = False, if_held: Sequencer | None = None) -> Op:
    """Make a directory, or raise Exists. With parents, it is no error if the directory exists."""
    return _guarded(messages.Op(OpKind.MKDIR, path, parents=parents), None, None, if_held)


def delete(path: str, *, if_generation: int | None = None, if_instance: int | None = None, if_held: Sequencer | None = None) -> Op:
    """Remove a file or an empty directory. Whoever holds its lock keeps it."""
    return _guarded(messages.Op(OpKind.DELETE, path), if_generation, if_instance, if_held)


def check(path: str, *, if_generation: int | None = None, if_instance: int | None = None, if_held: Sequencer | None = None) -> Op:
    """Change nothing, and only test the guards."""
    return _guarded(messages.Op(OpKind.CHECK, path), if_generation, if_instance, if_held)


def set_acl(path: str, acl: ACL, *, if_acl_generation: int | None = None, if_held: Sequencer | None = None) -> Op:
    """Replace a node's ACL, and not those below it. With if_acl_generation, raise Conflict unless the node has that one."""
    message = messages.Op(OpKind.SET_ACL, path, acl=messages.ACL(*acl))
    message.if_acl_generation = _revision("if_acl_generation", if_acl_generation)
    return _guarded(message, None, None, if_held)


def _guarded(message: messages.Op, generation: int | None, instance: int | None, held: Sequencer | None) -> Op:
    check_path(message.path + "#" * MAX_SUFFIX if message.sequential else message.path)
    if len(message.contents) > MAX_FILE:
        raise errors.TooLarge(f"{message.path}: {len(message.contents)} bytes is over the limit of {MAX_FILE} for a file")
    message.if_generation, message.if_instance = generation, _revision("if_instance", instance)
    message.if_held = None if held is None else held._message()
    return Op(message)


def _revision(guard: str, revision: int | None) -> int | None:
    """Refuse a guard of 0, which an older cell takes for none."""
    if revision == 0:
        raise errors.Invalid(f"{guard} is never 0; take it from a Stat")
    return revision


def _bytes(data: bytes | str) -> bytes:
    # Through a memoryview, since bytes(5) is five zeros. A buffer that the caller may change later is copied.
    return data.encode() if isinstance(data, str) else bytes(memoryview(data))
