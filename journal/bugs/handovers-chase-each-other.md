# Handovers chased each other, and one that failed still changed the master

## How it showed

Found by independent testing of the real programs. Three `bastion handover` commands at once changed the master eight times or more, and hundreds of times in a run of bursts.
A handover to a replica that had just died moved the mastership to another, and then exited 1, which means a definite no.

## Cause

A command asked again whenever the status did not show what it wanted. If another command had moved the mastership on, or back, within one pause, they passed it back and forth.

The master accepted any successor that had been heard from within its timeout, and gave up its lease at once. When that one did not answer it chose another, which refused the command's next attempt.

## Fix

A command that has unseated a master waits for a later epoch. If another handover has followed its own, it says so and exits 3. It asks again only if its successor lost the election,
and unseats three masters at most. Once it has unseated one, a refusal is exit 3 too.

The master hands over to a named replica only once it has heard from it since the request came, and not while that replica's state is in doubt. Otherwise it refuses, and stays.

## Test

`TestHandoverUnseatsNoMoreMastersThanItMust`, `TestHandoverToAReplicaThatHasJustDiedLeavesTheMasterInPlace`. With real processes, six overlapping commands made six changes of master.

## Cost

A handover to a named replica begins up to one heartbeat later, during which the master serves as usual. Of commands that overlap, some may exit 3.
