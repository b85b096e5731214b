# A failover beside a release of cell version 1 is slower, but no bug

## How it showed

An independent review listed three things that can happen while replicas of a release that supports only cell version 1 are still running.

## Cause

- A cut link to such a master is noticed after 1.5 s, since it answers no pings. An upgraded follower then gives a tunnel, which is within P10's 5 s.
  A follower of the old release gives none, just as before the upgrade, and no change to this release can alter that.
- Such a follower may take the heartbeats that are repeated after a resignation for real ones. They end after one election timeout, and it then campaigns.
- A handover across the releases starts a grace period. That keeps a dead holder's locks for longer, which P6 allows.

## Fix

None. This is from reading the code, and from [the review's run](../runs/review-master-lease.md) of mixed releases.

## Test

`TestLoadThroughUpgradeFromVersionOne` covers the upgrade, but not with these faults.

## Cost

None.
