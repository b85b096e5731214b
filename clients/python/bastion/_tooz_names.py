"""The names of tooz's members, groups and locks. A str and its UTF-8 are the same name."""

import hashlib
import re
from urllib import parse

from . import errors

Name = bytes | str

MAX_LEVEL = 255  # bytes in one level of a path

# What a level may not hold. Bytes that are not UTF-8 appear as surrogates.
_MUST_ESCAPE = re.compile("[%/\x00-\x1f\x7f-\x9f\udc80-\udcff]")


def key(name: Name) -> bytes:
    """Return the one form of a name."""
    if isinstance(name, str):
        return name.encode(errors="surrogateescape")
    if isinstance(name, (bytes, bytearray)):
        return bytes(name)
    raise TypeError(f"a name is bytes or a str, not {type(name).__name__}")


def quote(name: Name) -> str:
    """Turn a name into one level of a path. Every release must choose the same, or their locks would not exclude each other."""
    quoted = parse.quote(key(name), safe="")
    if len(quoted) > MAX_LEVEL:
        text = key(name).decode(errors="surrogateescape")
        quoted = _MUST_ESCAPE.sub(lambda match: parse.quote(key(match[0]), safe=""), text)
    if not 0 < len(quoted.encode()) <= MAX_LEVEL:
        raise errors.Invalid(
            f"the name {name[:40]!r} takes {len(quoted.encode())} bytes, and must take 1 to {MAX_LEVEL};"
            " each '/', '%' and byte that is not printable UTF-8 counts three"
        )
    return quoted.replace(".", "%2E") if quoted in (".", "..") else quoted


def lock_level(name: Name) -> str:
    """Like quote, but a name that is too long only once it is quoted gets a digest. A lock's name is never read back."""
    try:
        return quote(name)
    except errors.Invalid:
        if not 0 < len(key(name)) <= MAX_LEVEL:
            raise
        return "%%" + hashlib.sha256(key(name)).hexdigest()  # quote never gives two in a row


def unquote(level: str, like: Name) -> Name:
    """Undo quote. The result is a str if the other name is, unless it is not UTF-8."""
    name = parse.unquote_to_bytes(level)
    try:
        return name.decode() if isinstance(like, str) else name
    except UnicodeDecodeError:
        return name


class Names(set[Name]):
    """A set in which a name is found in either form."""

    def __contains__(self, name: object) -> bool:
        if not isinstance(name, (bytes, str)):
            return False
        return super().__contains__(key(name)) or super().__contains__(key(name).decode(errors="surrogateescape"))
