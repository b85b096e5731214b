"""The options of the driver for tooz. None is dropped without a word, since a misspelt certs would mean no TLS."""

import math
from dataclasses import dataclass, fields
from typing import Any
from urllib import parse

import tooz
from tooz import utils

# Services pass these as keywords whatever the driver, and an operator cannot stop them. Here the session's lease does their work.
_FOR_OTHER_DRIVERS = {"lock_timeout", "membership_timeout", "leader_timeout"}


@dataclass(frozen=True)
class Options:
    certs: str | None = None
    principal: str | None = None
    zone: str | None = None
    lease: float = 0.0
    grace: float = 0.0
    timeout: float = 10.0


def read_options(url: parse.SplitResult, keywords: dict[str, Any]) -> Options:
    """Return the options of a URL, and of get_coordinator's keywords, which win."""
    if url.fragment:
        raise tooz.ToozError("the URL has a '#', which would hide the rest of it; write that as %23")
    given: dict[str, Any] = {}
    for name, value in parse.parse_qsl(url.query, keep_blank_values=True):  # tooz has dropped those that are blank
        if given.setdefault(name, value) != value:
            raise tooz.ToozError(f"the option {name!r} is given twice")
    given |= {name: value for name, value in utils.collapse(keywords).items() if name not in _FOR_OTHER_DRIVERS and value is not None}

    defaults = {field.name: field.default for field in fields(Options)}
    for name, value in given.items():
        if name not in defaults:
            raise tooz.ToozError(f"there is no option {name!r}; there are {', '.join(defaults)}")
        if value == "":
            raise tooz.ToozError(f"the option {name!r} has no value; give one, or take it out")
        if isinstance(defaults[name], float):
            given[name] = _seconds(name, value)
    return Options(**given)


def _seconds(name: str, value: Any) -> float:
    try:
        seconds = float(value)
    except (TypeError, ValueError):
        seconds = math.nan
    if not seconds >= 0:
        raise tooz.ToozError(f"the option {name!r} must be a number of seconds, such as 10, and is {value!r}")
    return seconds
