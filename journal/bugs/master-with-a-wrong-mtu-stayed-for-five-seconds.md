# A master whose link dropped large packets stayed for five seconds

## How it showed

The recorded check found it, in seed 120022. As a split healed, a replica whose link dropped packets over 1,400 bytes was elected. It stepped down after 5.0 s, and 25 calls waited for up to 5.9 s. Nothing was lost.

We repeated those faults on the real programs 13 times. In all four in which that replica was elected as the split healed, it stayed for about 5 s, and calls waited for up to 6.8 s.

## Cause

We first suspected that the master was busy, but added logging showed that it never was. All four followers complained within 1.3 s, and it counted only two of them.

It heeded a complaint only from a follower that had acknowledged some of its entries. The two that had been split off lacked large entries, which this master could not send, so they acknowledged nothing.
The other two were enough to commit small entries, so it did not stall either.

## Fix

A complaint about probes counts from any voter whose run has been admitted (`majorityComplains` in `consensus/fitness.go`). It still takes a majority, each of which has found that the others' links are far better.
A complaint of slow pings, which has no such test, is counted as before.

In the same case on the real programs, that master now goes after about 1 s, and the longest wait is 3.1 s.

At first that included a voter that was being sent a snapshot. [Independent testing](../runs/testing-consensus-fixes.md) showed that on a link of 10 Mbit/s the snapshot then deposed its own sender again and again, and a replica had not caught up after 190 s.
Such a voter's complaint is now counted only as it was before (`TestFollowerThatIsSentASnapshotDoesNotDeposeItsSender`). A snapshot can still [cost its sender its place in other ways](snapshot-fills-a-narrow-link.md).

**A busy master still ignores these complaints,** lest a flood depose it. That is a known issue. To heed them mends it, and fails `TestBusyMasterStaysThoughItsProbesAreLate`.
We considered heeding them once a probe has been out for 2 s while pings are prompt, and rejected that by argument. Thousands of busy connections on a link with fair queueing
look the same, since pings pass them and a probe gets only its share. Such a flood would depose each master in turn.

## Test

`TestMasterThatCallsCannotReachHandsOverThoughItCannotCatchSomeFollowersUp`. `TestKnownIssueBusyMasterWithAWrongMTUStays` is expected to fail.

## Cost

None.
