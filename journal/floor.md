# A floor of version 7

## The problem

At `1c4515cb` a cell could run at any version from 3 to 7, beside programs of three releases. So the master had two ways to let an answer out, audits had two ways to count,
and consensus withheld answers from candidates that lacked its rules. Ten known issues needed an old program or an old version, three of them wrong answers.
The master was about to be rebuilt, and each mode would have had to be ported.

## What was chosen

| question | chosen | not chosen, and why |
|---|---|---|
| What of old data? | It opens in place. The state keeps its old rules, since a store lags its log. | Opening it only by `backup --data` and `restore`. That loses sessions and the cell's id, and needs the same old rules. |
| Who raises it? | The leader, before there is a master. It logs one entry that has only the version. | The master's first entry, as at the floor of 3. The rise to 7 revokes rights, so the master would have kept its path for that revocation, and gained one for refusing changes meanwhile. |
| How are caches told? | They are not. The leader waits for one cache lease, in which nobody can renew. | An invalidation, which needs a master. The wait comes once, in an upgrade that has stopped the cell anyway. |
| What if old peers still run? | The replica asks the members for their versions before it opens its log, and exits. | Going by its own label alone. That also refuses an empty or old disk in a cell of `1c4515cb` at version 7, which is an ordinary repair. |
| And if they come later? | It speaks only peer protocol 4 until its label or a member shows version 7. | Reading the version from appended entries. By then it has voted, and an old entry says nothing of where the cell is now. |
| A doubt in `MARKS`? | It does not start. | Carrying the doubt on, which is most of the code that was to go. |
| An old audit in the log? | It moves the cursor, and is not compared. | Comparing it. Without the marks two copies could outvote a right replica, which would set its data aside. |

The floor alone did not end the sole voter's image from below version 4, as was first assumed: this release opens such a directory, and it elected itself.
It was exempt from expiry so that a cell of one needed no person in its upgrade from `b30bd03c`. Now an undated log expires for a sole voter too, at the cost of one vouch after a reboot.

`10c139ec` has the same protocol numbers as `1c4515cb`. Its replicas are told by a field of their messages, and its masters by the versions in their reports. A client sees neither.
So the clients keep their handling of feeds that do not name unreadable nodes: without it, such a server would make a partial tree look whole.

## What was checked

Cells of three were made by the real `b30bd03c`, `10c139ec` and `1c4515cb`, and killed with over 100 entries only in their logs. All open whole, as do their backups.

With each of those programs running a cell below version 7, one replica was started with this release. It exited with the advice, no file had changed, and the old program took its place again.
When all three were then stopped and started with this release, the cell served its old files after 3 s.

## The master lease stays, though nothing rests on it

No answer has rested on it since version 4, and a master of `1c4515cb` at version 7 polls too. So it was removed, with the new master's wait: the commit "consensus: try without the master lease", 266 lines fewer.
The simulator's seeds passed. Six fault tests did not:

| test | why |
|---|---|
| `TestMasterWithSymptomsIsReplacedQuicklyThoughItIsLoaded`, `TestStallsThatFollowTheMasterSoonStopMovingIt` | A first master logs one entry fewer, which shifts every later random delay. **They pass only by their seed.** With the lease in place, each fails at 4 of the seeds 2 to 9 in `quietCell`. |
| `TestFollowerThatWasCutOffSoonNoticesAWrongMTU` | Perhaps the same, though it passes at those eight seeds. |
| `TestAcknowledgementsForgottenInTurnCommitNothing`, `TestClocksThatBootWrongDoNotOutvoteARightOne` | They seem to count on the time that a lease takes to begin, for messages to drain and a first stamp to be logged. |
| `TestMasterWithAnAlteredBitServesNothingAndIsRepaired` | Not looked into. |

To keep a useless entry so that the seeds stay lucky would have hidden that. So the removal was taken back, and the detection of a throttled master should be mended first.
The lease costs a new master at most its length after a kill, usually 20 ms.

## A wrong guess about the simulator

Its probe of the master was taken to depend on the version only for the lease's sake, and was simplified. That changed every seed's history, since a new cell has no version before its first entry.
Seed 60000040 then broke P10: a cell grew from one voter to three, the first lost power 0.13 s later, and the other two restarted and waited for it.
The probe is as it was, and that seed passes. The outage is not explained. It looks like the known issue of a power cut before a learner is saved.

## A second pass

Three more fallbacks served only `10c139ec`, and went afterwards: clients' second reading of a tree whose master had only counted its unreadable nodes, the longest lease
that ZooKeeper's port assumed of a master that gave none, and the runbook's own record of replacements. `KeepHistory` stays, since an old log must still elect its first master.

Four mutants survived the floor. Two tests had lost their edge and were sharpened: one sent a `Forget` in a frame, which is now ignored, and one caught a halted replica's save only at version 3.
One mutant no longer breaks anything, and went: it extended the master lease, on which no answer rests. The other ignores the limit on the elections of a log with no stamp. Expiry hid that from its test, so it now has another.
