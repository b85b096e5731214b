# A master whose link narrowed stayed, if its predecessor's had narrowed too

## How it showed

[Independent testing of the real programs](../runs/recorded-check-847fe01.md) found it. In a cell of five under load, the link into the master narrowed to 64 kbit/s, with 800 ms of queue.
Soon after, the link into its successor narrowed to 1 Mbit/s. Calls then waited for over 5 s in 27 of 60 trials, and for up to 9.9 s. It showed at `847fe015` too.

## Cause

Traces of the followers and the master showed three.

1. A follower that has complained of one master [is quiet about the next](../slow-master.md) for a minute, lest the load be the cause. In one trace it stayed quiet through 9 s of pings that took up to 6 s.
2. That probation ends once a master has been well for 2 s, but a single late ping began the 2 s again. On busy cores it often outlasted the first fault by ten seconds or more.
3. Complaints cross the link that is at fault, where each TCP connection stalls at times of its own. The master needed all three sound followers to have been heard within the same 200 ms.
   And a follower whose entries were still being acknowledged did not count as cut off, though the connection that carries its complaint had stalled.

## Fix

In `consensus/fitness.go`:

1. The load moves with the mastership, and a fault does not. So the probation is suspended while the former master has stayed slow, or silent, for a second as a follower.
   If the next is deposed too, both must be slow, and so on. A majority must be quick meanwhile, so this cannot go round a cell.
2. A master is well unless its pings' lateness adds up to a quarter of what makes a complaint.
3. A follower's last reply to a heartbeat stands for a second. After that it counts as cut off, and others can complain for it.

Calls then waited for over 5 s in 5 of 51 trials. All those calls were `Dial`s, and the longest took 6.9 s. With the second fault alone, the longest wait in 11 trials was 2.9 s.
In scripted cells of three, five and seven whose links were all narrow, with loads below and above what they could carry, the mastership moved no more often than before in any of 18 cases.

## Fixes that failed

- To end the first probation after 3 s mends the open case below. But a load that follows the master then moved the mastership six times in `TestSlownessThatFollowsTheMasterMovesItOnceAMinute`.
- With no probation at all, 2 of 19 trials still took over 5 s. And a load could then move the mastership without end.
- With only the first change, a slowness that followed the master and lingered for 5 s went round the cell. With two former masters slow, the third was no slower than a majority, and passed for well.
- To judge it by the round trips at the time of the complaint cured that, but on busy cores no master was then ever well, and 13 of 42 trials took over 5 s. It is now compared with the quickest voter.

## What is still open

- If the first master is quick again as a follower, and the second is slow within 2 s, the followers see just what a load would show them, and stay quiet.
  `TestKnownIssueSlowMasterStaysIfItsPredecessorHasJustRecovered` shows that. To compare the links' widths with the load would tell the two apart, and has not been tried.
- A `Dial` can [wait at each narrow replica in turn](dial-waits-at-each-narrow-replica.md), though a sound master has taken over.
- On crowded cores, the second master twice stayed for about 5 s though the first was still narrow, and calls waited for longer (seeds 131102 and 141002). Those logs do not say who complained when.
  In 49 traced trials on two cores it stayed for up to 3.7 s, and never ignored a complaint because it was busy. Two things took the time:
  - The first complaint usually reached it 2 s after its link narrowed, since complaints wait in that link's queue, and are lost in it.
  - A follower that hears no heartbeat for an election timeout forgets its master, and with it how slow that was (`peerHealth.checkMaster`). Its next replies then withdraw its complaint, and the renewal must cross the link again.
    That happened in 15 of the 17 stays of over 2 s in which it was traced. `TestKnownIssueSlowMasterStaysWhileItsHeartbeatsStallInTurn` shows it.

  We tried keeping the suspicion while no master is known, which passes that test. The second master then stayed for 3 s or more in 1 of 48 trials, against 11 of 49, and for at most 3.0 s. The two did not run side by side.
  It was left out. It gains under a second, and a flood also stalls heartbeats, so it might let one depose a master (P11). That was not measured.

## Test

`TestSlowMasterResignsIfItsPredecessorsAreStillSlow`, `TestSlowMasterResignsIfItsPredecessorHasDied`, `TestProbationEndsThoughSomePingsAreLate`, `TestComplaintsThatArriveAtDifferentTimesAddUp`
and `TestFollowerWhoseComplaintIsStuckCountsThoughItsEntriesAreAcknowledged`. `TestSlownessThatFollowsTheMasterAndLingersMovesItOnlyThroughAMinority` guards what the fix must not break.

## Cost

A load that keeps a former master slow for over a second can move the mastership twice a minute in a cell of five, and three times in one of seven. It was once.
The probation ends sooner, so [a load that comes and goes](bursts-of-reads-move-the-mastership.md) can move it more often. In [independent testing](../runs/testing-slow-masters-and-storms.md) on links of 10 Mbit/s,
bursts with short pauses moved it more often in two pairs of runs out of nine (9 times against 4, and 5 against 1), and four steady loads moved it 7 times against 5.
In a scripted cell, four bursts with pauses of 3.5 s move it four times, where at `847fe015` they moved it once. No message has changed.
