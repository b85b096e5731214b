# A replica whose disk was full counted as sound

## How it showed

Found by independent testing of the real programs, in every run. With two voters of five `full`, status said that the cell could take two more failures, and `member remove` of two sound ones
was accepted and left no master until there was room. A full learner also took a sound voter's place. No data was lost.

## Cause

A replica whose write waits for room still answers heartbeats. The master asked only that it be within 8 MiB of the log's end, which in a quiet cell holds for many minutes.
[The fix for stuck learners](unfit-learner-replaces-a-sound-voter.md) went by a backlog that takes as long to build, and the count of spare voters ignored even that.

## Fix

A replica whose status is `full` says in its replies to heartbeats that it is backlogged. Such a replica is not spare, in status or for a removal, and is given neither a vote nor the mastership.
A master that is full does not count itself. A full voter can still be removed or replaced.

A replica shows as full only once a write has failed. One that runs an earlier release, or whose sync hangs, is noticed by [a later fix](voter-whose-sync-hung-counted-as-sound.md).

## Test

`TestFullVoterIsNotSpare`, `TestLearnerThatCouldNotServeGetsNoVote`, `TestUnsoundVoterIsReplacedBesideOneInDoubt` and `TestReplicaWhoseDiskIsFullIsNotSpare`.

## Cost

`member add`, a removal that needs the full replica, and a handover to it wait or are refused until it has room. No field was added to the protocol.
