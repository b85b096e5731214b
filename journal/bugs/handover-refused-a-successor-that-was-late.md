# A handover was refused because its successor was a moment late

## How it showed

The tests of `lab/promises` were run while each server was frozen now and then, for up to 1.2 s. `TestLoadThroughHandovers` failed: a replica that was well
"is not a proven voter that is following this master". Some thirty calls in the tests of both modules expect a handover to work at the first try.

## Cause

The master waited 2 s for a successor that had just been heard from, but refused at once one that had been silent for an election timeout, 200 ms as shipped.
A new master also refused a follower whose first answer had yet to come, so of two handovers in a row the second could fail with no fault at all.

## Fix

The master waits those 2 s for any voter that is not fit, and likewise if none is named and none is fit. It serves as usual meanwhile. The fault tests are unchanged.

## Test

`TestHandoverWaitsForASuccessorThatIsLate`.

## Cost

A handover to a voter that is dead or far behind is refused after 2 s, and not at once. A command with a shorter `--timeout` then exits 3, and not 1.
An operator can also hand over to a replica that is frozen nearly all the time, since the master takes the first moment at which it looks fit. In independent testing each such command cost 2 to 6 elections, and held up writes for up to 0.26 s. Before, 8 of 10 were refused.
