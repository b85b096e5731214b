# An independent check of refills, early polls and declared bad disks

Somebody who wrote none of them read the changes to consensus and disks since `dd304136`, and ran the real programs under faults. No confirmed write was lost, no term had two masters, and no answer was wrong.
The promises at stake were P1, P2, P4, P7, P10, P12 and P13, and the rules L1 and V4. The machine was shared, with a load average of 100 to 430.

## Found

**A new session could be born expiring.** A Close that is sent again can meet a new master's expiry, so that one entry has both a step of the end and the last. The step was finished after the slot had been cleared, and marked it.
The next session there was refused every change, and was never renewed or expired. Two seeds of the simulator found it, and `1c4515cb` has the same code. It is fixed.

**A frozen replica costs a second to a new caller whom a proxy answers,** if its list has both. Only replicas say whom they reach. Ten of 14 commands waited so, and four of 14 on `dd304136`; those four had probably begun at the frozen one.
A proxy's links race, and go through tunnels, so its word would need an argument of its own. This is open.

**The simulator's check of L5 is wrong about one case.** Proxies were cut off for longer than a lease and a grace period, so the expiry was right. The client had not given up only because the reply to its Open came 4 s late. The check is unchanged.

## Run

A small cell seldom drops a state, and never polls early on one machine. So most runs used a *patched* build: a log of 128 KiB, early polls always, a save each second, transfers that break at random, and pauses between the steps of a drop and of an install.

| what | how much | result |
|---|---|---|
| simulator, new seeds | 9,000 before the fix, and 2,537 after | the three seeds above; then nothing |
| storms of `consensus`, with early polls and 0, 1, 2 or no declared bad disks | 480 new seeds | nothing |
| one or two refilling on ext4 images, struck at each of six stages: power cuts, kills, the master lost, salvage. Three with `--bad-disks 0`, five with 1, and five by default. | patched: 73 rounds, 140 drops, 303 broken transfers, 7 shortcuts | nothing, and no data set aside |
| torture | four runs of 3 minutes, three patched; one of those with 17 shortcuts and `--bad-disks 2` | nothing in 427,000 operations |
| a refill with 15 MiB, 2 MiB and nothing free, and a disk that fills meanwhile | patched, once each | it caught up; the last once there was room |
| `--bad-disks 1`: an old or empty disk beside a dead one, two dead, and five shrunk to three | once each | it served the last write, or waited, as the rules say |
| the check of free blocks, on twelve kinds of ext4 while other files churn | 5,700 times | it refused none |
| the recorded check of every promise, less barriers | seven runs, four patched; one founded by `1c4515cb` | no wrong answer, but three missed limits of time |

`baddisks.go` has the same numbers and conditions as `model/identity/silence.go`. A restored cell begins at version 8, so no earlier release can overlook its declaration.

**The three late runs** shared four cores with another cell, while the machine was full. In two, both patched, writes took a second or more with no fault, and PUTs up to 10.7 s. One of them also dropped a ZooKeeper connection, and ended a silent session at least 3 s late, which was not traced further.
In the third, five replicas that restarted together replayed their whole logs, and clients waited up to 7.3 s. The same seed then ran on both builds at once: `dd304136` took 6.6 s, and today's 3.0. So P10's 5 s is not shown either way here.

**The checks can fail.** The recorded one objected when all disks were rolled back, and the power cuts when the log was not synced. They did *not* catch a build that ignored floors and the other holders' word, in twelve rounds with three replicas. Those rules rest on the model, the mutants and the storms.

**Not run:** a replica with a wrong state beside early polls, and a declared cell with a suspension, other than in simulation; a real restoration that is slow; the history after a refill, beyond seeing that it answers.

## The tests that were changed

| test | as strict? |
|---|---|
| `TestASlowRestorationBeatsTheOldCell` | Stricter. |
| the stalled caller, in Go and Python | Yes. Without the change it would wait anyway, and show nothing. |
| `TestAServerThatTheCellHasLostHoldsUpNoClient`, and the scenarios | No. A frozen proxy went from 0.04 to 1.04 s, [on purpose](../replace-or-copy.md#a-server-that-takes-the-connection-has-its-whole-turn). The frozen replica now always has a replica's word, which hid the wait above. |
| the simulator's logged refusals | Looser, and right: it also accepts the state before an entry that no master has applied, which no client can have seen. |
| a proven replica's log, in the simulator and the storms | Looser, as the design needs: a floor stands for the entries. It would not notice a proof that was *gained* on a floor alone. |
| an inherited proof; a first commit | The first admits only a later floor. The second is stricter, as it covers followers. |
| `TestCrashBetweenSwappingTheStoreAndResettingTheLog` | It had lost the case of an old log, which is now back. |
| the narrow link; the resignation between two snapshots | Stricter. |
| the flood, the slow follower, and the two states | The same limits. The first's writer now obeys the master's limit, and the second's cell may send snapshots. |
| a disk that holds one copy | It now drops the store by hand, so it shows only that storage can. The real refills above show the rest. |
| a transfer that resumes | Half the size, with the same slack. |
