# One revoked former member made `Dial` fail, and `election.Lead` give up

## How it showed

Found by independent testing of the real programs. A replaced and revoked replica came back at one of a client's addresses. Whenever the other addresses were down,
`Dial` failed at once with `ErrPermission`. After an outage longer than the grace period `Lead` returned that error, so the service had no leader when the cell came back.

## Cause

Any error of permission at any given address was a reason to give up, even if it was the client that had refused the server.

## Fix

In both clients, servers that cannot be trusted are a reason to give up only if they are at a majority of the given addresses.
One trusted server that refuses the client is still enough.

## Test

`TestOnlyAMajorityOfUntrustedServersIsAReasonToGiveUp`, and `test_only_a_majority_of_untrusted_servers_is_a_reason_to_give_up` in Python.

## Cost

A client with the wrong authority waits for its timeout if half or more of its addresses are down. The error then names only the last attempt.
