# Testing the changes for speed, and the fixes beside them

## Still broken

- [Every mark of speed that asks for a gain is missed](figures-of-0.9.md).
- [One flow control](../one-flow-control.md#what-is-left) is partial. There is no refusal by age, and a bystander waits longer beside a flood than in 0.8: a p99 of 26 to 31 ms against 15.
- The first table of [the known issues](../../KNOWN_ISSUES.md) still has old cells beside a restoration, images under 0.8, wide damage to a cell of one, and corners of the history and of reverts. Four of its rows are new.
- The simulator's seed 17032 fails L5, probably by the check's fault. Seed 2171 wants a vouch, which is the known issue of a power cut during a growth. Its `checkPast` fails a refusal that R2 allows, so a change of timing can turn `TestSeeds` red.

## Fixed

An image that was made during `member add`; clients that outlasted a proxy which had left; one wrong byte in a cell of one; an overlay over ext4 without a journal; a padded number at the cap; reverts of many or long lists; a late Save's hole;
a partial purge's error; and a session that expired while its KeepAlive was held. A neighbour no longer caps a fleet, and waits no longer keep their principal's calls out. Each has a page in [bugs/](../bugs), or is in the entry on flow control.

## What independent tests found

**A test of the fixes and of the store** found five bugs, which are fixed. One was an outage that the fix for images had brought in, three were in the salvage, and one in reverts. Nobody has tried those five fixes independently.
558,000 writes and 476,000 checked reads held through kills, wipes, rot, purges and switches to 0.8.

**A test of the changes for speed** found none, just before the held answers were taken out. Its own checker passed 2.3 million writes and 5.5 million watch events through 164 faults, in cells that were partly mixed with 0.8.
Four seeds of combined faults passed, as did real shard threads under the race detector. Of two runs of torture one had two violations, which match known issue 45.
The earlier outside checker failed four seeds of four, on rules that 0.9 has changed: `replaced`, feeds at a purge, and reverts that stop midway. A mended copy passed four seeds, but nobody has checked it, and 22 of its objections about `replaced` were only partly traced.
Not tried: power cuts in growing segments, large stores, and dense writes beside over 50,000 sessions.

**A review of the changed tests** found a loosened check of L5 that hid a real bug, and a deleted test of C5. Both are mended. L5's check was then widened to partitions by a third engineer, and nobody has reviewed that.
Five checks of flow control are less strict, and the product fails their old forms: a flood's onset lets about 1,024 calls through where 10 to 256 went. That has a row, and no test.

It also listed where the manual promises less than before this work. A power cut during a growth on the operator's word waits for the new members. A neighbour "hardly" slows a busy principal, and a hurried one gets half of the time.
Floods of large changes can take four times as long beside one, where 0.8 said twice. An atomic revert is bounded to 16 lists. Lists outside a revert's path admit their present members, which is only a sentence and no fix.

## Costs

The store may take 15 to 30% more disk. Replicas sync more often, and spare followers get entries up to 3 ms late. A busy master's answers may rest for 4 ms. A flood rests for up to 180 ms beside a hurried caller. Some overlays are refused.
