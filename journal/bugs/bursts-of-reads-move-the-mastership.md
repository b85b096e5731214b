# Bursts of reads on narrow links move the mastership at every burst

This bug is open. It breaks P11, by which no client can depose a master.

## How it showed

[Independent testing of the real programs](../runs/testing-slow-masters-and-storms.md) found it. Each of five replicas could send 10 Mbit/s, behind a deep queue. One client kept three reads of 20 kB going for 1.5 s, and then paused.
Each move was a handover. Another client waited for at most 0.6 s, and read nothing wrong. These are the moves in about a minute, with one figure for each run:

| load | `b7ee2f38` | `847fe015` |
|---|---|---|
| pauses of 6 s | 8, one at every burst | 8 |
| pauses of 3.5 s | 5, 1, 1 | 1, 1, 1 |
| pauses of 2.6 s | 9, 1 | 4, 1 |
| four other mixes, with pauses of 1.5 to 3 s | 1, 1, 1, 1 | 1, 1, 1, 1 |
| four steady mixes | 2, 1, 1, 3 | 1, 1, 1, 2 |

So the bug is old, and [the fix for a second narrow master](second-narrow-master-stayed.md#cost) has made it somewhat more frequent.

A related case has shown only in scripted cells. In a cell of three, a slowness that follows the master, and lingers for 2.5 to 5 s after it has gone, moved the mastership 4 to 7 times in 20 s.
If it lingered for 1.5 s or less, it moved it once. The figures are the same at `847fe015`.

## Cause

The replies fill the master's link, so its pings are late, and [the followers complain](../slow-master.md). They are then quiet about the next master for a minute, lest the load be the cause.
But that probation ends once the master has been well for 2 s. A pause gives it those, so every burst is a first offence.

In a cell of three, by reading, a follower has only the former master to compare the new one with. While both are slow the new one passes for well, which ends the probation. When the former recovers, the follower complains again.

## Why it is open

Two fixes were tried in scripted cells, and not kept:

- To end the probation early only if the former master stayed slow passes both tests below. But it fails `TestProbationEndsThoughSomePingsAreLate`: a master that is really slow stays.
- In a cell of three, to judge the next master by the round trips from before the complaint passes the second, and failed no other scripted test. But that is the rule that [failed on busy cores](second-narrow-master-stayed.md#fixes-that-failed).

A probation that lasted longer would keep a master that is really slow, which is [the opposite bug](second-narrow-master-stayed.md).
A master already ignores complaints while its own work fills its processors. To do so while its own replies fill its link has not been tried.

## Test

`TestKnownIssueBurstsOfLoadMoveTheMastershipEachTime` and `TestKnownIssueSlownessThatLingersGoesRoundACellOfThree` are expected to fail. They stand for the load by delaying what the master sends.
