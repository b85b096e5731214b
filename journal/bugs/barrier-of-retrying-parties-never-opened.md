# A barrier never opened if many parties timed out and called again

## How it showed

An independent test of [the rebuilt barrier](barrier-counted-parties-that-had-gone.md) had 100 parties call `Wait` with a timeout of 5 s until it returned nil. None passed in 30 s.

## Cause

Each timeout withdrew a ticket, and each retry made one. Either voids every confirmation of the round, and some party always timed out before all had confirmed again.

## Fix

A call that fails leaves its ticket for 250 ms. The party's next call on that client takes it over, with its confirmation, and so writes nothing. Only a call that is under way confirms.
A ticket that has passed is not taken over, since a call on another client may have used its pass.
A confirmation that was given up can now land beside a later one of the same ticket, so a ticket may have several, and all are deleted.

No proof that all parties were inside `Wait` at one instant could do this: some call ends before it can hear of that instant. So a prompt retry counts as one wait.

## Test

`TestAPartyThatCallsAgainAtOnceChangesNothing`, and its namesake in `test_coord.py`.

## Cost

A party that has given up for good holds up its round for 250 ms more. If it had confirmed, the round may pass with it in that time, as its error says. A party of `10c139ec` counts such a ticket in any case.
