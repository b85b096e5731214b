# A backlog of KeepAlives at a gateway ended a grace period

## How it showed

[Independent testing](../runs/testing-handshakes-and-restores.md) of the real programs found it. A JSON holder with a lease of 3 s left eight KeepAlives at a frozen gateway, and renewed at another. Then that one froze and the first woke. The lock moved after 7 s, where P6 promises 48.
In `847fe015` it took a gateway that was the older of the two. [Another fix](holder-at-a-younger-gateway-kept-its-grace.md) had just spread it to younger ones.

## Cause

The master ends a grace period once new KeepAlives have come through one proxy for a whole lease, [which no backlog should last](old-keepalive-ends-a-grace-period.md).
But the proxy gives each renewal to only one of a session's calls, and the others asked again twice a second, with new stamps. So eight calls took four seconds to drain.

## Fix

A session's KeepAlives at a gateway take turns, and one renewal answers every call that began before it was asked for (`gateway/renewing.go`). A caller can still count its lease from when it called.
In all eight variants of the first case the lock now moves after 48 s.

## Test

`TestABacklogOfKeepAlivesSharesARenewal`.

## Cost

None. A gateway of an earlier release keeps the bug, and under a new master has it whatever its age.
