# New proxies stopped under a master that has gone back

## How it showed

Found by an independent test of the operator's tools. One replica was put back to `b30bd03c` before the proxies were. When it became master, no new proxy served.

## Cause

At cell version 3, new replicas work with old ones. A proxy that stands alone never did, since an old replica may be an image of a former member.

## Fix

A proxy links to an old master if a replica that it already trusts follows that one, it has itself been served by a master at version 3, and it has heard of no higher version.
The first condition alone was rejected: the follower may be an image too, and a proxy that has just started cannot tell. With all three, a cell that has risen is as safe as before,
and at version 3 a proxy trusts no more than the follower's own port does.

A proxy that starts under an old master still refuses it, and says to upgrade the replicas first. It has no sessions to lose, and that is the documented order.
An independent test of the fix found that running proxies also stop if no new replica is left to follow the old master. They could trust any member that their last master listed,
but one member's old image, with former members' images elsewhere, would then give their clients the past. So that stays open.

## Tests

`TestOldMasterIsTrustedOnlyInACellThatWasSeenToServeAtTheFloor`, and `TestProxyThatStandsAloneRefusesAnOldReplica`.
