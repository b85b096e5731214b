# Python's client never limited its changes

**Found by** independent testing, as part of [another bug](change-that-found-no-room-was-never-shed.md).

**How it showed.** A principal sent large changes faster than its proxy read them. In Python all ended at their deadlines with an unknown outcome, and in Go only the first.

**Cause.** Python lacked the rule by which a Go session turns changes away unsent, once several have been answered too late.

**Fix.** It has the same rule, in `_core/shed.py`.

**Test.** `test_after_many_late_answers_hasty_changes_are_turned_away_unsent`. It was not tried against an overloaded cell.

**Cost.** As in Go, a change can be turned away for a second after the overload has passed.
