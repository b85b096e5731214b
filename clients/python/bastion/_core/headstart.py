"""Begins a roll call's handshakes beside a first one that is slow. It follows headstart.go in internal/core/dial."""

from collections.abc import Sequence

from .address import has_name
from .census import Census
from .dial_params import HEAD_START, NAMED_PROXY_SAMPLE, PROXY_SAMPLE, SHORT_LIST
from .endpoints import LONG_AGO
from .pace import Effort, Stage


def greet_ahead(now: int, census: Census, given: Sequence[str], e: Effort) -> None:
    """Begin the handshakes that need not wait for the first answer."""
    if census.has_found_a_cell() or e.crowd_wait or not (most := _early_handshakes(now, census, given, e)):
        return
    ungreeted = [p for p in e.table.endpoints.values() if p.is_given and not e.in_stage(Stage.GREETING, p.server)]
    for p in ungreeted:
        if (queued := e.in_stage(Stage.QUEUED, p.server)) and len({a.server for a in e.in_stage(Stage.GREETING)}) < most:
            queued[0].is_ahead = True
            e.greet(now, queued[0])
    untried = sorted((p for p in ungreeted if p.tried_at == LONG_AGO), key=e.table.preference)
    for p in untried[: max(most - len(e.attempts), 0)]:
        if e.looks_up and has_name(p.server) and p.server not in e.table.names:
            e.look_up(now, p.address)
        if not e.table.is_being_looked_up(p):
            e.connect(now, p)


def _early_handshakes(now: int, census: Census, given: Sequence[str], e: Effort) -> int:
    """Return how many may be open before there has been an answer, or zero while the first has not proved slow."""
    greeting = e.in_stage(Stage.GREETING)
    if not greeting or not e.is_due(now, greeting[0].since + HEAD_START - greeting[0].round_trip):
        return 0
    is_far = greeting[0].round_trip >= HEAD_START
    if (servers := census.count_servers()) <= (NAMED_PROXY_SAMPLE if is_far else SHORT_LIST):
        return servers
    return min(max(sum(map(has_name, given)), PROXY_SAMPLE), NAMED_PROXY_SAMPLE) if is_far else 0
