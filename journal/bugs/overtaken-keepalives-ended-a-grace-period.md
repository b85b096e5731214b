# KeepAlives that had been overtaken ended a grace period

## How it showed

The simulator found it, in seed 9517584 of `96c98fb7`: "session 4 has expired, though its proxy was out of reach and its grace period lasts until 11.56s".

A client with a lease of 1 s had moved to a second proxy, which was then cut off. For over a lease, the first proxy kept replaying KeepAlives that were several seconds old.
The master took the client to be back, and expired the session a lease after the last replay. The oracle was right, and has not changed.

## Cause

[An earlier fix](holder-at-a-younger-gateway-kept-its-grace.md) let a KeepAlive count as new, though the master had heard a later stamp, if it was stamped a lease after the first
through the same proxy. That is needed for gateways, which each have a clock. But it applied to clients too, whose overtaken stamps are certainly old.

## Fix

A gateway adds 2^62 to its stamps (`pb.GatewayOrigin`), and the exception holds only for such stamps. For all others the rule is again what it was before that fix.
It ends fewer grace periods than before and no others, so `model/session.pml`, which compares no stamps, needs no change.

Two other fixes were considered. To demand stamps that rise at the master's pace would still admit a backlog that drains in order. To stamp with the time of day would make leases depend on wall clocks.

## What is still open

Old KeepAlives that arrive through one proxy for a whole lease still end a grace period if nothing has overtaken them, or if they are a gateway's and were stamped a lease apart.
They look just like those of a client that is back. A real proxy sends only a connection's newest KeepAlive, and a gateway [shares one renewal](gateways-backlog-ended-a-grace-period.md) among its
waiting calls, so the backlog would have to be in the network. `TestKnownIssueBacklogThatLastsALeaseEndsAGracePeriod` shows the first case.

## Test

The third case of the script `contact_other_clock`, two mutants, `TestAGatewaysStampsSayThatTheyAreAGateways`, and the seed in `TestSeedsThatHaveFailed`.
The script's first case had let a client's own KeepAlives stand for the younger gateway's. It now sends a gateway's.

## Cost

A gateway of an earlier release does not mark its stamps. A holder that moves to it from an older gateway, or from one of this release, and then dies, keeps its lock for the rest of a grace period that it had.
No protocol's version changes, since proxies and masters only compare stamps and echo them.
