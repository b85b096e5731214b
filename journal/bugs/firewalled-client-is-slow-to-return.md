# A firewalled client was slow to return after an outage

## How it showed

Found by earlier work on the project, which listed it as a limit.

A client that a firewall kept from the replicas took about 9 s to be served after an outage had ended.

## Cause

It waited for each silent replica in turn, for up to 8 s, before it tried its proxy again.

## Fix

[Overlapping the connections](clients-dial-dead-addresses-one-at-a-time.md) mended this too. In the case that showed it, the last of 160 clients is now served after 1.9 s.

## Test

`TestAFirewalledClientIsServedSoonAfterAnOutage`.

## Cost

None beyond that fix's.
