"""Reads the addresses that people type. The rules are those of internal/address in Go, and both are tested against one table."""

import ipaddress
import re
from collections.abc import Iterable
from typing import NamedTuple

from .. import errors
from . import messages

_ADDRESS = re.compile(r"(?:\[([^][]*)\]|([^][:]*)):([^][:]*)")
_HOST_NAME = re.compile(r"(?![\d.]+$)[\w-]+(\.[\w-]+)*\.?", re.ASCII)
_ITEM = re.compile(r"[^\s\ufeff,]+")  # some editors begin a file with that mark


class Cell(NamedTuple):
    """Where a cell is, and perhaps which one it is."""

    identity: str  # its name or id; if this is empty, any cell matches
    addresses: list[str]

    def matches(self, welcome: messages.Welcome) -> bool:
        return self.identity in ("", welcome.cell) or self.has_id_of(welcome)

    def has_id_of(self, welcome: messages.Welcome) -> bool:
        """Report whether this names a server's cell by its id, or by that of a cell whose place it has taken by a restore."""
        if not re.fullmatch("[0-9a-fA-F]{16}", self.identity) or not (cell_id := int(self.identity, 16)):
            return False
        return cell_id in (welcome.cell_id, *welcome.ancestors) or _succeeds(welcome.ancestors, cell_id)


def _succeeds(ancestors: list[int], cell_id: int) -> bool:
    """Report whether an id is that of an earlier restore in the same line. See incarnation.go in internal/address."""
    if not ancestors:
        return False
    given, own = ((other - ancestors[0]) % (1 << 64) for other in (cell_id, ancestors[-1]))
    return given <= own < 1 << 15


def lasting_id(welcome: messages.Welcome) -> int:
    """Return the id by which callers should know a server's cell."""
    ancestors = welcome.ancestors
    return ancestors[-1] if ancestors and 0 < (ancestors[-1] - ancestors[0]) % (1 << 64) < 1 << 15 else welcome.cell_id


def supersedes(later: messages.Welcome, earlier: messages.Welcome) -> bool:
    """Report whether one server's cell has taken the place of another's, by a restore."""
    is_restored = lasting_id(earlier) != earlier.cell_id
    return earlier.cell_id in later.ancestors or (is_restored and _succeeds(later.ancestors, lasting_id(earlier) + 1))


def parse_cell(cell: str | Iterable[str]) -> Cell:
    """Read [NAME@|ID@]HOST:PORT,HOST:PORT, or a list of the parts between its commas."""
    try:
        text = cell if isinstance(cell, str) else ",".join(cell)
    except TypeError:
        raise TypeError(f'give the cell as "host:port,host:port" or as a list of such strings, not {cell!r}') from None
    identity, at, rest = text.rpartition("@")
    identity = identity.lstrip("\ufeff").strip()
    if at and (not identity or set(identity) & set("@,:")):  # an empty one, as from an unset variable, must not come to mean any cell
        raise errors.Invalid(f"{text.strip()!r} is not of the form NAME@HOST:PORT,HOST:PORT: give the cell's name or id once, at the start")
    addresses = _ITEM.findall(rest)
    if not addresses:
        raise _not_an_address(text, "give that of at least one replica or proxy")
    for address in addresses:
        split_address(address)
    return Cell(identity, addresses)


def parse_zone(text: str) -> str:
    """Check the name of a zone, and return it in lower case, in which names are compared. It is empty for none."""
    if not isinstance(text, str):
        raise TypeError(f"give the zone as a string, not {text!r}")
    zone = text.lstrip("\ufeff").strip()
    if not re.fullmatch(r"[\w./-]{0,63}", zone, re.ASCII):
        raise errors.Invalid(f"{zone!a} cannot name a zone: use at most 63 ASCII letters, digits and any of . _ / -, as in eu-west-1a")
    return zone.lower()


def split_address(address: str) -> tuple[str, int]:
    """Check a HOST:PORT to dial, and return its parts. An empty host is this machine."""
    if "=" in address:
        name, _, rest = address.partition("=")
        raise _not_an_address(address, f"leave out {name}=, and give only {rest}")
    if "/" in address:
        raise _not_an_address(address, "leave out any scheme or path")
    match = _ADDRESS.fullmatch(address)
    if not match and address.count(":") > 1 and not set(address) & set("[.,;"):
        raise _not_an_address(address, "put an IPv6 host in brackets, as in [::1]:7400")
    if not match:
        raise _not_an_address(address, "give one host and its port, as in 10.0.0.1:7400")
    host, port = match[1] or match[2], match[3]
    if host and not is_ip(host) and not _HOST_NAME.fullmatch(host):
        raise _not_an_address(address, "its host is neither a name nor an IP address")
    if not re.fullmatch("[0-9]{1,9}", port) or not 0 < int(port) < 1 << 16:
        raise _not_an_address(address, "its port must be a number from 1 to 65535")
    return host or "localhost", int(port)


def _not_an_address(text: str, why: str) -> errors.Invalid:
    return errors.Invalid(f"address {text!a} is not of the form host:port: {why}")


def join_address(host: str, port: int | str) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_ip(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def has_name(address: str) -> bool:
    """Report whether an address must be looked up before it is dialled."""
    return not is_ip(address.rpartition(":")[0].strip("[]"))


def canonical(address: str) -> str:
    """Return the same text for all the spellings of one address."""
    host, _, port = address.rpartition(":")
    if not host.startswith("[") or not is_ip(host[1:-1]):
        return f"{host.lower() or 'localhost'}:{port}"
    ip = ipaddress.ip_address(host[1:-1])
    return join_address(str(getattr(ip, "ipv4_mapped", None) or ip), port)
