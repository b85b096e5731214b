# On narrow links one large write deposed every master in turn

## How it showed

Found by an independent review.

Every link between replicas carried 60 KB/s. A write of 260 KB had not succeeded after 46 s.

## Cause

The entry took 4.5 s to cross a link, and a master steps down if an entry waits for 2 s. Its successor had to send the same entry.

## Fix

A follower says when a message from the master is slowly arriving. That is an excuse like [any other transfer](snapshot-kept-a-stuck-master.md):
it holds unless probes show that a majority would do better. The write now takes 5 s, under one master.

## Test

`TestLargeEntryOnLinksThatAreAllNarrowDeposesNobody`.

## Cost

None.
