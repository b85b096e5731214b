# New proxies stop under a master that has gone back (open)

## How it showed

Found by an independent test of the operator's tools. One replica was put back to `b30bd03c` before the proxies were. When it became master, no new proxy served.

## Cause

At cell version 3, new replicas work with old ones. A proxy that stands alone never does, since an old replica may be an image of a former member.

## Why it is open

A proxy could accept an old master that a new replica at version 3 follows. But that replica may be an image too, and a proxy that has just started cannot tell.
It would then give a dead cell's answers to clients that are safe today. So this was not built. What is left to try is to have new replicas take the mastership
from an old one while new proxies are linked to them.

## Test

`TestKnownIssueProxyRefusesAReplicaThatHasGoneBack`.
