# A barrier counted a party twice if its pass was in doubt

## How it showed

The developer who [rebuilt the barrier](barrier-counted-parties-that-had-gone.md) found it by reading. A party's round passes, and the cell is then silent for 5 s past the party's deadline; or, in Python, the call is interrupted.
`Wait` fails with `ErrUnknownOutcome`. The party calls again, as the manual says, and counts in the next round. So the others run a phase ahead.

## Cause

A party deletes its confirmation to record that it has passed. If that deletion is made but not heard of, nothing in the cell says that the party is still owed its pass.

## Fix

The deletion goes on after its caller has given up, and the client remembers it. The party's next call on that client waits for its outcome before it takes a ticket.
It returns at once if that deletion removed the confirmation. If it found none, another call has passed in its place.

| other design | why not |
|---|---|
| Return nil, and delete in the background | A party that is then restarted would pass its next round alone. |
| Wait for the deletion, whatever the deadline | `Wait` would overrun by a lease and a grace period. |
| Remember every failed call whose round has passed | A call on another client may have used that pass, which would then be used twice. |

A process that dies between the deletion and its use of the result is taken to have passed. To the cell it looks just like one that died an instruction after `Wait` returned, so no protocol can tell them apart unless the caller numbers its rounds.

## Test

`TestAPartyWhosePassWasInDoubtCountsOnce`, and `test_a_party_whose_pass_was_in_doubt_counts_once`.

## Cost

A small record for each such call, until the party calls again or its session ends.
