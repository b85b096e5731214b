"""The file 'revoked'. The rules are those of internal/net/trust, whose revoked.go and revokedfile.go explain them."""

import enum
import itertools
import re
import string
import unicodedata
from typing import NamedTuple

_UNIQUE_DIGITS = 13
_SPARSE_DIGITS = 7
_MAX_SERIAL_DIGITS = 50
_LOWER = str.maketrans(string.ascii_uppercase, string.ascii_lowercase)
_JOINERS = ("and", "&", "+", "/", "to", "through", "-", "\u2013", "")  # the last is what is left of dots
_LINE_END = re.compile(r"\r\n|\r|\n")
_UNUSUAL = re.compile(r"[^ -~\r\n]")
_SERIAL_LABEL = re.compile(r"""^["']?serial(?:[ _]?number)?["']? *[=:]""")
_BOTH_BASES = re.compile(r"^[0-9]+ *\((0x[0-9a-f]+)\)")
_SPACED_BYTES = re.compile(r"^[0-9a-f]{2}(?: [0-9a-f]{2}){7,}(?: |$)")
_WORD = re.compile("[^ ,;=|()\\[\\]\"'`\u2018\u2019\u201c\u201d]+")
_HEX_NUMBER = re.compile(r"(?:0x)?[0-9a-f]+|[0-9a-f]{2}(?::[0-9a-f]{2})+|[0-9a-f]{2}(?:-[0-9a-f]{2}){3,}")
_ISSUER_LABEL = re.compile(r"\bissuer *[=:] *", re.ASCII)
_ISSUER_NAME = re.compile(r'(?:(?:.*[ ,/])?cn *= *)?(?:"([ !#-<>-\[\]-~]+)"|([\w.:@-]+)) *(?:$|[,/] *\w+ *=)', re.ASCII)
_URI = re.compile("bastion:(?://([^ ,;\"')]*))?", re.ASCII | re.IGNORECASE)
_HOLDER = re.compile(r"[\w-]+(?:\.[\w-]+)*/(?:client|admin|backup|proxy|replica)/\w[\w.@-]{0,63}", re.ASCII)


class Kind(enum.Flag):
    """The sorts of certificate."""

    SERVER = enum.auto()
    CLIENT = enum.auto()  # of any other role
    AUTHORITY = enum.auto()
    HOLDER = SERVER | CLIENT
    ANY = HOLDER | AUTHORITY


class Issuer(NamedTuple):
    name: str
    key: bytes  # its identifier

    def is_called(self, name: str) -> bool:
        return name == self.name.translate(_LOWER) or (bool(self.key) and name.replace(":", "") == self.key.hex())


class Authorities(NamedTuple):
    """Those whose certificates a reader has."""

    known: list[Issuer]
    others: set[int]  # the serial numbers of the trusted intermediates that are not its own
    are_several: bool  # that issue, among those that it trusts


class Revocation(NamedTuple):
    """Which certificates with a serial number are revoked. A line may come to several."""

    serial: int
    kind: Kind = Kind.ANY
    issuer: str = ""  # a common name or a key's identifier, in lower case
    holder: str = ""  # CELL/NAME, in lower case

    def names(self, issuer: Issuer, holder: str | None) -> bool:
        """Report whether this is about a certificate that has its serial number. An authority's has no holder."""
        if self.issuer and not issuer.is_called(self.issuer):
            return False
        if holder is None:
            return Kind.AUTHORITY in self.kind and (_is_unique(self.serial) or bool(self.issuer))
        return _kind_of(holder) in self.kind and self.holder in ("", _cell_and_name(holder))


def _cell_and_name(holder: str) -> str:
    cell, _, name = holder.translate(_LOWER).split("/", 2)
    return f"{cell}/{name}"


def _kind_of(holder: str) -> Kind:
    return Kind.SERVER if holder.split("/")[1] in ("proxy", "replica") else Kind.CLIENT


def parse(text: str, authorities: Authorities) -> tuple[set[Revocation], list[str]]:
    """Return what can be read, and why each other line is refused."""
    revoked: set[Revocation] = set()
    refusals = []
    for number, whole in enumerate(_LINE_END.split(_UNUSUAL.sub(_as_seen, text)), 1):
        if line := whole.partition("#")[0].strip(" "):
            try:
                _add_line(revoked, line, authorities)
            except ValueError as e:
                refusals.append(f"line {number}, {line[:80]!r}: {e}")
    return revoked, refusals


def _as_seen(match: re.Match[str]) -> str:
    """Drop what is invisible, and make every blank a space. ASCII that was saved in UTF-16 differs only by such bytes."""
    category = unicodedata.category(match[0])
    if match[0] == "\0" or category == "Cf":
        return ""
    return " " if match[0] in "\ufffd\t\v\f\x85" or category.startswith("Z") else match[0]


def _add_line(revoked: set[Revocation], line: str, authorities: Authorities) -> None:
    """Heed a line's first number even if the rest is refused."""
    first, *rest = _serial_and_words(line) or [""]
    if not _HEX_NUMBER.fullmatch(first):
        raise ValueError("it does not begin with a serial number in hex, or with #")
    serial = _value(first)
    if serial >= 16**_MAX_SERIAL_DIGITS:
        raise ValueError("that is too long for a serial number; a fingerprint will not do")
    if _is_unique(serial):
        numbers = [first, *itertools.takewhile(_is_unique_number, rest)]
        revoked.update(Revocation(reading) for number in numbers for reading in (_value(number), *_in_decimal(number)))
        _refuse_other_serials(first, rest[len(numbers) - 1 :])
        return

    holder = issuer = ""
    try:
        holder = _holder(line) if rest and rest[0].startswith("bastion:") else ""
        issuer = _issuer(line)
    finally:
        for decimal in _in_decimal(first):
            _add_short(revoked, decimal, issuer, holder, authorities)  # only the documented reading can have a line refused
        refusal = _add_short(revoked, serial, issuer, holder, authorities)
    if refusal:
        raise ValueError(refusal)
    _refuse_other_serials(first, list(itertools.takewhile(lambda word: word.partition(":")[0] != "issuer", rest)))


def _add_short(revoked: set[Revocation], serial: int, issuer: str, holder: str, authorities: Authorities) -> str:
    """Take a short number, and return why its line is refused, if it is. Then it revokes what it names, and clients too."""
    meant = _kind_of(holder) if holder else Kind.ANY
    is_known = bool(issuer) and any(known.is_called(issuer) for known in authorities.known)
    refusal = ""
    if not issuer and authorities.are_several:
        refusal = "ca.crt has several authorities, and each may have used that serial number; add issuer=NAME"
    elif not issuer and not holder and serial in authorities.others:
        refusal = "an intermediate authority has that serial number, and so may a holder; add issuer=NAME"
    elif not issuer:
        revoked.add(Revocation(serial, meant))
    elif not is_known and not holder:
        advice = "correct that, or put the holder's URI after the number, or add the authority to ca.crt"
        refusal = f'no authority in ca.crt or tls.crt is called "{issuer}"; {advice}'
    if issuer:
        revoked.add(Revocation(serial, meant | Kind.HOLDER, issuer=issuer))
    if holder and not is_known:
        revoked.add(Revocation(serial, meant, holder=_cell_and_name(holder)))
    if refusal and meant != Kind.SERVER:
        revoked.add(Revocation(serial, Kind.CLIENT))
    return refusal


def _serial_and_words(line: str) -> list[str]:
    """Split a line, in lower case, so that its serial number is the first word."""
    line = _SERIAL_LABEL.sub("", line.translate(_LOWER)).strip(" ")
    line = _BOTH_BASES.sub(lambda number: number[1] + " ", line)
    line = _SPACED_BYTES.sub(lambda number: number[0].replace(" ", "") + " ", line)
    words: list[str] = _WORD.findall(line)
    return words[:1] + [word.removeprefix("serial:").rstrip(".:") for word in words[1:]]


def _value(number: str) -> int:
    return int(number.replace(":", "").replace("-", ""), 16)


def _in_decimal(number: str) -> list[int]:
    """Return a number's other reading, if the wrong one of the two would name no certificate."""
    digits = number.lstrip("0")
    return [int(digits)] if digits.isdigit() and len(digits) >= _SPARSE_DIGITS else []


def _is_unique(serial: int) -> bool:
    return bool(serial >= 16 ** (_UNIQUE_DIGITS - 1))


def _is_unique_number(word: str) -> bool:
    return bool(_HEX_NUMBER.fullmatch(word)) and _is_unique(_value(word))


def _refuse_other_serials(first: str, remark: list[str]) -> None:
    """Refuse a remark that may be meant to revoke something too. A host's name or a year may stand in one."""
    is_short = not _is_unique_number(first)
    is_row = all(_HEX_NUMBER.fullmatch(word) or word in _JOINERS for word in remark)
    for i, word in enumerate(remark):
        if not _HEX_NUMBER.fullmatch(word):
            continue
        is_alike = len(word) == len(first) and word[0] == first[0]
        has_digit = any(c.isdigit() for c in word)
        is_next = i == 0 and len(word) == len(first) and has_digit
        is_in_row = is_row and (has_digit or len(word) <= 2)
        if _is_unique_number(word) or (is_short and (is_alike or is_next or is_in_row or word.startswith("0x"))):
            raise ValueError(f"{word} may be a serial number too; give it a line of its own, or put # before it")


def _holder(line: str) -> str:
    uri = _URI.search(line)
    holder = uri[1] if uri and uri[1] else ""
    if not _HOLDER.fullmatch(holder):
        raise ValueError("a holder's URI is bastion://CELL/ROLE/NAME")
    return holder


def _issuer(line: str) -> str:
    _, *named = _ISSUER_LABEL.split(line.translate(_LOWER), maxsplit=1)
    if not named:
        return ""
    name = _ISSUER_NAME.match(named[0])
    if not name:
        raise ValueError("end the line with the issuer's common name in ASCII, as in issuer=\"Issuing CA\", or with its key's identifier")
    return name[1] or name[2]
