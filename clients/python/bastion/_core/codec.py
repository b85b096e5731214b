"""As much of the protocol buffers encoding as Bastion's frames use.

A message is a dataclass whose fields are declared with the functions here. A field
that is zero or empty is not sent, and one that is unknown is skipped when read.
"""

import dataclasses
import functools
from typing import Any, NamedTuple, TypeVar

M = TypeVar("M")

_VARINT, _FIXED64, _DELIMITED, _FIXED32 = 0, 1, 2, 5
_ZEROS = {"uint": 0, "bool": False, "fixed32": 0, "fixed64": 0, "string": "", "bytes": b""}
_WIRE_TYPES = {"uint": _VARINT, "bool": _VARINT, "fixed32": _FIXED32, "fixed64": _FIXED64}
_SMALL_VARINTS = [bytes([n]) for n in range(0x80)]


class Malformed(ValueError):
    """The bytes are not an encoding of the message."""


def scalar(number: int, kind: str) -> Any:
    """Declare a field of one of the kinds in _ZEROS. No integer in a frame is negative."""
    return dataclasses.field(default=_ZEROS[kind], metadata={"number": number, "kind": kind})


def optional(number: int, kind: str | type) -> Any:
    """Declare a field that is None when absent: a message, or a scalar whose zero is sent."""
    return dataclasses.field(default=None, metadata={"number": number, "kind": kind})


def repeated(number: int, kind: str | type) -> Any:
    return dataclasses.field(default_factory=list, metadata={"number": number, "kind": kind})


class Field(NamedTuple):
    name: str
    kind: Any  # a key of _ZEROS, or a message's class
    repeated: bool
    optional: bool
    wire_type: int
    tag: bytes


@functools.cache
def fields(message_type: Any) -> dict[int, Field]:
    """Return a message's fields by number, in order: a request's checksum depends on that."""
    by_number = {}
    for f in filter(lambda f: f.metadata, dataclasses.fields(message_type)):
        number, kind = f.metadata["number"], f.metadata["kind"]
        wire_type = _WIRE_TYPES.get(kind, _DELIMITED)
        tag = _varint(number << 3 | wire_type)
        by_number[number] = Field(f.name, kind, f.default is dataclasses.MISSING, f.default is None, wire_type, tag)
    return dict(sorted(by_number.items()))


def encode(message: Any) -> bytes:
    if encoded := getattr(message, "encoded", b""):
        return encoded
    parts: list[bytes] = []
    for f in fields(type(message)).values():  # type: ignore[arg-type]
        value = getattr(message, f.name)
        if value is None:
            continue
        if f.repeated:
            for item in value:
                parts += f.tag, _encode_value(f, item)
        elif value or f.optional:
            parts += f.tag, _encode_value(f, value)
    return b"".join(parts)


def _encode_value(f: Field, value: Any) -> bytes:
    if f.wire_type == _VARINT:
        return _varint(value)
    if f.wire_type in (_FIXED32, _FIXED64):
        return int.to_bytes(value, 8 if f.wire_type == _FIXED64 else 4, "little")
    data: bytes = value if f.kind == "bytes" else str.encode(value) if f.kind == "string" else encode(value)
    return _varint(len(data)) + data


def _varint(n: int) -> bytes:
    if 0 <= n < 0x80:
        return _SMALL_VARINTS[n]
    if not 0 <= n < 1 << 64:
        raise OverflowError(f"{n} is not between 0 and 2**64")
    out = bytearray()
    while n > 0x7F:
        out.append(n & 0x7F | 0x80)
        n >>= 7
    out.append(n)
    return bytes(out)


def decode(message_type: type[M], data: bytes) -> M:
    try:
        message: M = _decode(message_type, data)
    except (IndexError, UnicodeDecodeError) as e:
        raise Malformed(f"not a {message_type.__name__}: {e}") from e
    return message


def _decode(message_type: Any, data: bytes) -> Any:
    message, by_number, at = message_type(), fields(message_type), 0
    while at < len(data):
        tag, at = _read_varint(data, at)
        value, at = _read_value(data, at, tag & 7)
        f = by_number.get(tag >> 3)
        if f is None:
            continue
        if f.repeated and f.kind == "bool" and tag & 7 == _DELIMITED:  # packed, at a byte each
            getattr(message, f.name).extend(map(bool, value))
        elif f.repeated and f.kind == "fixed64" and tag & 7 == _DELIMITED and len(value) % 8 == 0:  # likewise, at eight
            getattr(message, f.name).extend(_convert(f.kind, value[i : i + 8]) for i in range(0, len(value), 8))
        elif tag & 7 != f.wire_type:
            raise Malformed(f"{message_type.__name__}.{f.name} has wire type {tag & 7}")
        elif f.repeated:
            getattr(message, f.name).append(_convert(f.kind, value))
        else:
            setattr(message, f.name, _convert(f.kind, value))
    return message


def _convert(kind: Any, value: Any) -> Any:
    if kind == "uint" or kind == "bytes":
        return value
    if kind == "bool":
        return bool(value)
    if kind == "string":
        return value.decode()
    if kind in ("fixed32", "fixed64"):
        return int.from_bytes(value, "little")
    return _decode(kind, value)


def _read_value(data: bytes, at: int, wire_type: int) -> tuple[Any, int]:
    if wire_type == _VARINT:
        return _read_varint(data, at)
    if wire_type == _DELIMITED:
        size, at = _read_varint(data, at)
    elif wire_type in (_FIXED64, _FIXED32):
        size = 8 if wire_type == _FIXED64 else 4
    else:
        raise Malformed(f"wire type {wire_type} is unknown")
    if at + size > len(data):
        raise Malformed("a field is cut short")
    return data[at : at + size], at + size


def _read_varint(data: bytes, at: int) -> tuple[int, int]:
    n = shift = 0
    while data[at] & 0x80:
        n |= (data[at] & 0x7F) << shift
        at, shift = at + 1, shift + 7
        if shift > 63:
            raise Malformed("a number has more than 64 bits")
    return n | data[at] << shift, at + 1
