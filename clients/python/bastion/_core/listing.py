"""Listings, which the cache keeps whole and brings up to date with what has changed.

The first read takes one a page at a time. Each page comes with the changes since the last, so what has been read so far is
always the beginning of one version (P4). A watch asks for no further page, and so may leave only a beginning, which is never a hit.
"""

import bisect
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

from . import messages

MAX_STARTS = 8  # how often one read begins a listing, when its pages do not fit together
CHILD_OVERHEAD = 128  # bytes, roughly, of the objects that make up an entry
_PRESENT, _DIR, _EPHEMERAL = 1, 2, 4


class Entry(NamedTuple):
    """One child of a directory."""

    name: str
    is_dir: bool
    ephemeral: bool


@dataclass(frozen=True, slots=True)
class Children:
    """Those of a directory at one version."""

    version: int = 0
    entries: tuple[Entry, ...] = ()
    through: str = ""  # unless it is empty, only the names that sort no later than this are here
    size: int = 0
    checksum: int | None = None  # of the entries, once they are whole


def _checksum(entries: tuple[Entry, ...]) -> int:
    """The tuple's hash covers the flags, but not the names, each of which remembers its own."""
    return hash((entries, "/".join([entry.name for entry in entries])))


def _unpack(packed: bytes) -> tuple[list[Entry], set[str]]:
    """Return the entries, and the names of those that have gone. Raise ValueError if they are malformed."""
    entries, gone = [], set()
    at, last, stop = 0, "", len(packed) - 1
    new = tuple.__new__  # Entry's own constructor would be half of the work
    while at < stop:
        flags, end = packed[at], at + 2 + packed[at + 1]
        name = packed[at + 2 : end].decode()
        if name <= last:
            break
        entries.append(new(Entry, (name, flags & _DIR != 0, flags & _EPHEMERAL != 0)))
        if not flags & _PRESENT:
            gone.add(name)
        at, last = end, name
    if at != len(packed):
        raise ValueError("malformed listing")
    return entries, gone


def _changed(have: Children, changes: bytes) -> Children:
    if not changes:
        return have
    old, size, copied = have.entries, have.size, 0
    entries: list[Entry] = []
    changed, gone = _unpack(changes)
    for entry in changed:
        present = entry.name not in gone
        if have.through and entry.name > have.through:
            break
        at = bisect.bisect_left(old, entry.name, copied, key=lambda e: e.name)
        entries += old[copied:at]
        had = at < len(old) and old[at].name == entry.name
        copied = at + had
        size += (present - had) * (CHILD_OVERHEAD + len(entry.name))
        if present:
            entries.append(entry)
    entries += old[copied:]
    return replace(have, entries=tuple(entries), size=size)


def _extended(have: Children | None, read: messages.Read, answer: messages.Answer) -> Children:
    """Return what is known of a listing after an answer. Raise ValueError if that does not fit."""
    packed = answer.listing
    if packed is None:
        raise ValueError("the answer has no packed listing")
    since, page = packed.since, tuple(_unpack(packed.page)[0])
    if not since or not have:
        have = Children()
    if since != have.version or (answer.more and not page):
        raise ValueError("the answer does not go on from the last")
    if have.checksum is not None and have.checksum != _checksum(have.entries):
        raise ValueError("our copy has been altered, and changes would carry that from version to version")
    have = _changed(have, packed.changes)
    through = have.through
    if not since or read.after:
        through = page[-1].name if answer.more else ""
    entries = have.entries + page
    if not through and len(entries) != packed.children:
        raise ValueError("the listing has the wrong length")
    size = have.size + sum(CHILD_OVERHEAD + len(entry.name) for entry in page)
    return Children(answer.version, entries, through, size, None if through else _checksum(entries))


@dataclass(eq=False, slots=True)
class Progress:
    """How far a read of a listing has come."""

    children: Children | None = None  # what its request says that it has, and in the end its result
    one_page: bool = False  # a call asks for no further page
    starts: int = 0
    cacheable_at: int | None = None  # the version that the master gave leave to cache. Later pages ask for none.

    def take(self, read: messages.Read, answer: messages.Answer) -> messages.Read | messages.Answer:
        """Return the next read, or else the call's answer."""
        if answer.cacheable:
            self.cacheable_at = answer.version
        if not answer.version or answer.not_dir:
            self.children = None
        elif not answer.unchanged:
            if not read.after or (answer.listing and not answer.listing.since):
                self.starts += 1
            try:
                self.children = _extended(self.children, read, answer)
            except ValueError:
                self.children = None
                return messages.Read(read.name, interest=read.interest, packed=True)
        if not self.one_page and (page := self.next_page(read.name)):
            return page
        return messages.Answer(answer.version, answer.version == self.cacheable_at, answer.unchanged, not_dir=answer.not_dir)

    def next_page(self, name: str) -> messages.Read | None:
        have = self.children
        return messages.Read(name, after=have.through, at_version=have.version, packed=True) if have and have.through else None


def differences(old: tuple[Entry, ...], new: tuple[Entry, ...]) -> Iterator[tuple[Entry, bool]]:
    """Yield each entry that is not the same in both, and whether it is in the second. Equal runs are skipped in ever longer strides."""
    i, j, stride = 0, 0, 1
    while i < len(old) or j < len(new):
        if old[i : i + stride] == new[j : j + stride]:
            i, j, stride = i + stride, j + stride, min(2 * stride, 1024)
        elif stride > 1:
            stride = 1
        elif j == len(new) or (i < len(old) and old[i].name < new[j].name):
            yield old[i], False
            i += 1
        else:
            yield new[j], True
            if i < len(old) and old[i].name == new[j].name:
                i += 1
            j += 1
