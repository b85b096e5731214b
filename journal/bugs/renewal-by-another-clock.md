# A client of frames was given a lease by the gateway's clock

## How it showed

Found by an independent review.

The call `KeepAlive` was made for a session that also used frames, and timed out before a slow master answered. The client of frames then
stayed safe for 17 s after its lock had moved.

## Cause

The gateway stamps a KeepAlive with its own clock. The relay gave each renewal to whichever connection the session was using by then,
and that client counted its lease from the stamp. The Go and Python clients ignore a stamp later than their own last, but the protocol's page did not say to.

## Fix

The relay remembers the stamps of each connection's unanswered KeepAlives, up to 64, and passes on only a renewal of one of those
(`client.acceptRenewal`). To drop only stamps after the connection's newest is not enough: a foreign stamp just below it still lengthens
the lease by the time for which the renewal was delayed. The page now gives the clients' check too, for older proxies.

## Test

`TestARenewalReachesOnlyTheConnectionThatAskedForIt` and `TestASlowMasterStillRenewsAfterALongOutage` in `internal/core/relay`.

## Cost

About 50 bytes for each connection, and up to 550 during an outage. A client that connects again to the same proxy no longer gets the renewal that
its old connection asked for. It sends a KeepAlive at once in any case.
