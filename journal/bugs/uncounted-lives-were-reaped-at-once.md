# Nodes whose lives had yet to be counted were reaped at once

**Found by** two independent tests of [the fix for wrong wall clocks](wall-clock-reaped-live-nodes.md), which caused it. It was never released.

**How it showed.** At cell version 7, if over 256 nodes with a TTL were written or loaded at once, many were deleted long before they were due.

**Cause.** A life that had yet to be counted was filed under the lowest time. Each tick counted 256, and then took all that lay before now for due.

**Fix.** The search for what is due begins above that mark. A life that has begun at version 7 is never uncounted: [it has an age](restarts-kept-a-ttl-from-running-out.md).

**Test.** `TestThousandsOfLivesEndOnTimeThroughRestartsAndAnUpgrade`. The earlier tests had five nodes.

**Cost.** None.
