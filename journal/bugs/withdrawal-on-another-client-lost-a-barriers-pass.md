# A withdrawal on another client lost a barrier's pass

## How it showed

A reading of the barrier's code suggested that a retry might count twice. Parties that retried on one client each never did, in about 200 rounds and 10,000 failed calls on a real cell.
This order did, in Go and Python:

1. A party's call times out before its round is full.
2. The round fills, and one more party takes a ticket.
3. The first party calls again on another client. Its new ticket is behind the round, so it confirms its first. It gives up with `ErrUnknownOutcome`, and the round passes with it.
4. The first client withdraws its ticket, 250 ms after step 1, or when it reaches the cell again.

The party's next call then waited in the next round, and counted there too.

## Cause

A passed ticket with a confirmation is the only record that a party is owed a pass. A call that had confirmed nothing itself took its ticket for unconfirmed, and deleted it.

## Fix

Every withdrawal first reads the barrier's files. A ticket with a confirmation is treated alike, whichever call made that: it stays if it has passed, and otherwise goes with a rewrite of the gate.

## Test

`TestAPartyThatCallsAgainOnAnotherClientCountsOnce`, and `test_a_party_that_calls_again_on_another_client_counts_once`.

## Cost

An unconfirmed ticket is withdrawn a round trip or two later.

## Still open

[Named rounds](../barrier-rounds.md) have since ended this. All of step 3 could come between that reading and the deletion, if the deletion was held up on its way. These were not built:

| design | why not |
|---|---|
| Rewrite the gate in every withdrawal | That voids the round's confirmations. Parties that time out behind a round could keep it from ever passing. |
| Have the second call write the first ticket, so that its guarded deletion fails | The ticket is an ephemeral file of another session. Earlier releases would also leave it in place, and hold up the round. |
