"""Probes the server whose connection is held through a roll call, since it may hang meanwhile. It follows held.go in internal/core/dial."""

from .dial_params import RESTORATION_WAIT, STAGGER, TURN
from .pace import Attempt, Effort, Stage
from .protocol import NEVER


def begin(now: int, a: Attempt) -> None:
    a.stage = Stage.HELD
    a.ends_at = now + RESTORATION_WAIT + TURN  # after which its answer is too old to go by
    a.allowance = STAGGER + a.round_trip + now - a.since
    a.awake_at = now


def probe(now: int, e: Effort) -> None:
    """Send the probes that are due. The last is just before the roll call's longest wait ends."""
    for a in e.in_stage(Stage.HELD):
        due_at = a.awake_at + TURN + a.allowance
        if (last_at := e.began_at + RESTORATION_WAIT - a.allowance) > a.awake_at + a.allowance:
            due_at = min(due_at, last_at)
        if a.probed_at == NEVER and e.is_due(now, due_at):
            a.probed_at = now
            e.probe(now, [e.table.find(a.server)], a.ends_at - now)


def note_awake(e: Effort, answered: Attempt) -> None:
    """Follow a probe's answer."""
    for a in e.in_stage(Stage.HELD, answered.server):
        a.awake_at = max(a.awake_at, answered.since)
        a.probed_at = NEVER


def may_judge(now: int, e: Effort, a: Attempt) -> bool:
    """Follow a vote. A server that has left a probe unanswered is the last resort: it may only be taking no new connections.

    Others then have a turn to answer. It is greeted again too, since not every dialer can probe.
    """
    if a.probed_at > now - a.allowance:
        return True
    if a.last_resort_at == NEVER:
        a.last_resort_at = now + TURN + a.allowance
        a.ends_at = a.last_resort_at + TURN
        e.connect(now, e.table.find(a.server)).is_ahead = True
    return e.is_due(now, a.last_resort_at)
