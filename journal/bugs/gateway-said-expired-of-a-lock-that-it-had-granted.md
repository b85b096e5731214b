# The gateway said `EXPIRED` of an `Acquire` that had been granted

## How it showed

Found by independent testing of the real programs. Sixty sessions took new locks over JSON until their leases ran out.
For about a quarter of them, the call that failed with plain `EXPIRED` had been granted, and its lock-delay kept others out.

## Cause

`Acquire` makes a change and then waits for the grant, and it passed on the error of the wait as if it were that of the change.
A change that the gateway, the proxy or the caller had sent twice could also get `EXPIRED` after it had taken effect. Only writes allowed for that.

## Fix

Every request with a ticket that ends in `EXPIRED` is in doubt, and so is a wait for a grant that fails for any reason but the claim's withdrawal.
Callers give up a session on the kind `EXPIRED`, so the error keeps its kind. It gains the header `Bastion-Outcome: unknown` and a second detail.

## Test

`TestACallThatEndsWithItsSessionSaysThatItsOutcomeIsUnknown`.

## Cost

A call that begins after its session has ended is in doubt too, since the gateway cannot know that it is the first with its ticket.
