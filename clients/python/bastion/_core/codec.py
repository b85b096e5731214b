"""As much of the protocol buffers encoding as Bastion's frames use.

A message is a dataclass whose fields are declared with the functions here. A field
that is zero or empty is not sent, and one that is unknown is skipped when read.

Each message gets an encoder and a decoder of its own, compiled from source at their first use, as a
dataclass's methods are. A loop over the fields takes about twice as long. Only declarations go into that source.
"""

import dataclasses
import functools
from collections.abc import Callable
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


def _compile(message_type: Any, lines: list[str]) -> Any:
    """Return the function that the lines define, which they call run."""
    scope = globals() | {"Message": message_type} | {f"kind_of_{f.name}": f.kind for f in fields(message_type).values()}
    exec(compile("\n".join(lines), f"<codec of {message_type.__name__}>", "exec"), scope)  # noqa: S102 - see the module's comment
    return scope["run"]


def encode(message: Any, without: tuple[str, ...] = ()) -> bytes:
    return _encoder(message.__class__, *without)(message)


# The parts that follow the tag, for a value. One that is delimited is first turned into bytes.
_PARTS = {
    _VARINT: "_varint(value)",
    _FIXED32: "int.to_bytes(value, 4, 'little')",
    _FIXED64: "int.to_bytes(value, 8, 'little')",
    _DELIMITED: "_varint(len(data := {})), data",
}
_AS_BYTES = {"bytes": "value", "string": "str.encode(value)"}


@functools.cache
def _encoder(message_type: Any, *without: str) -> Callable[[Any], bytes]:
    lines = ["def run(message):", " parts = []"]
    if hasattr(message_type, "encoded"):
        lines.append(" if message.encoded: return message.encoded")
    for f in fields(message_type).values():
        if f.name in without:
            continue
        if f.repeated:
            each = f"for value in message.{f.name}"
        elif f.optional:
            each = f"if (value := message.{f.name}) is not None"
        else:
            each = f"if value := message.{f.name}"
        as_bytes = _AS_BYTES.get(f.kind, f"_encoder(kind_of_{f.name})(value)")
        parts = "_bool(value)" if f.kind == "bool" else _PARTS[f.wire_type].format(as_bytes)
        lines.append(f" {each}: parts += {f.tag!r}, {parts}")
    run: Callable[[Any], bytes] = _compile(message_type, [*lines, " return b''.join(parts)"])
    return run


def _bool(value: bool) -> bytes:
    """Refuse other numbers. A server would read them as 1, find the request's checksum wrong, and never answer."""
    if value not in (False, True):
        raise TypeError(f"expected True or False, not {value!r:.60}")
    return b"\1" if value else b"\0"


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


def decode(message_type: type[M], data: bytes | memoryview) -> M:
    try:
        message: M = _decoder(message_type)(data)  # type: ignore[arg-type]
    except (IndexError, UnicodeDecodeError) as e:
        raise Malformed(f"not a {message_type.__name__}: {e}") from e
    return message


# Reads each field's tag and value. The tests for a message's own tags follow it.
_DECODER = f"""
def run(data):
 message, at, end = Message(), 0, len(data)
 while at < end:
  tag = data[at]
  if tag < 0x80: at += 1
  else: tag, at = _read_varint(data, at)
  wire_type = tag & 7
  if wire_type == {_VARINT} or wire_type == {_DELIMITED}:
   value = data[at]
   if value < 0x80: at += 1
   else: value, at = _read_varint(data, at)
  elif wire_type == {_FIXED64}: value = 8
  elif wire_type == {_FIXED32}: value = 4
  else: raise Malformed(f"wire type {{wire_type}} is unknown")
  if wire_type != {_VARINT}:
   if at + value > end: raise Malformed("a field is cut short")
   value = data[at : (at := at + value)]"""
_FROM_VALUE = {
    "uint": "value",
    "bytes": "bytes(value)",
    "bool": "value != 0",
    "string": "str(value, 'utf-8')",
    "fixed32": "int.from_bytes(value, 'little')",
    "fixed64": "int.from_bytes(value, 'little')",
}


@functools.cache
def _decoder(message_type: Any) -> Callable[[bytes | memoryview], Any]:
    lines = [_DECODER]
    for number, f in fields(message_type).items():
        value = _FROM_VALUE.get(f.kind, f"_decoder(kind_of_{f.name})(value)")
        store = f"message.{f.name}.append({value})" if f.repeated else f"message.{f.name} = {value}"
        lines.append(f"  if tag == {number << 3 | f.wire_type}: {store}; continue")
    run: Callable[[bytes | memoryview], Any] = _compile(message_type, [*lines, "  _take_other(message, tag, value)", " return message"])
    return run


def _take_other(message: Any, tag: int, value: Any) -> None:
    """Take a field that is unknown, packed, or of the wrong wire type."""
    f = fields(message.__class__).get(tag >> 3)
    if f is None:
        return
    is_packed = f.repeated and tag & 7 == _DELIMITED
    if is_packed and f.kind == "bool":  # at a byte each
        getattr(message, f.name).extend(map(bool, value))
    elif is_packed and f.kind == "fixed64" and len(value) % 8 == 0:
        getattr(message, f.name).extend(int.from_bytes(value[i : i + 8], "little") for i in range(0, len(value), 8))
    else:
        raise Malformed(f"{type(message).__name__}.{f.name} has wire type {tag & 7}")


def _read_varint(data: bytes, at: int) -> tuple[int, int]:
    n = shift = 0
    for byte in data[at : at + 10]:
        if byte < 0x80:
            return n | byte << shift, at + shift // 7 + 1
        n |= (byte & 0x7F) << shift
        shift += 7
    raise Malformed("a number is cut short, or has more than 64 bits")
