# Former members' old disks

## The problem

After a power cut nobody has a proof, so the answers of every voter may elect a master. Old disks of an earlier set of voters see exactly the same. At `b30bd03c` a
former member's image and one rolled-back disk of three lost a write (`TestFormerMembersOnOldDisksLoseNoWrite`). The founding limit kept the other cases away
by refusing to grow a cell, and its advice, to restore into a larger one, lost the writes made after the backup.

## The rules

Expiry, announcement and overlap are in `internal/core/consensus/history.go`. An independent review proposed and modelled them. We put them in `model/identity`, and added
vouching, the operator's word, the migration from cell version 3, and wider searches. These forms failed:

| form | what happened | now |
|---|---|---|
| While a change is announced, no quorum of every voter is allowed. | Not built: a power cut at that moment would need a vouch. | The announcement names the learners, and that quorum must hear them too. |
| A new term ends the announcement. | **It loses a commit**, in the review's own model too, which had never searched three terms with a change. A master that commits nothing leaves a log with no announcement, which outranks that of the change. | Only a stamp ends it, and a master stamps only once it has committed. Control: `TermEndsAnnouncement`. |
| An announced learner votes like a voter. | Simulator seed 80: it had the longest log, refused everybody, and could not campaign. | It answers whatever its log, unless that makes it a voter. Control: `JoinersAlwaysAnswer`. |
| A log is as new as its last entry. | A master on an expired log renews it. | A stamp bears a reading from before an entry that is committed. Control: `AnyEntryRenews`. |
| History begins when the version is raised, or the time before expires. | A member that left earlier and two old disks of five elect. And an old image holds an old program, which knows no expiry. | The founders that remain were voters in every earlier set, and stand for them for ever. Controls: `HistoryBeginsAtRaise`, `UnstampedPastExpires`. |
| The founders alone stand for that time. | The operator's word for them also waived the voters at the raise. | Both sets are kept. Control: `FoundersAlone`. |
| The word is always about former members. | A cell that grows from one has none. And an *empty* disk at a former member's address completes its old quorum. | The refusal says whose images. An empty disk has [a rule of its own](vouching.md). Controls: `WordCoversGrowth`, `EmptyDiskIsMember`. |

A log with no stamp was at first dated by its files, and then by a note beside it. That [lost writes](bugs/undated-logs-elected-in-their-past.md), so it now counts as expired.

Masters count 9.4 days and not 8, since the clock that stamps and the clock that reads may each be a day wrong.

`--require-proof` stays, because the rule must stay for cells that were founded with it, and their restores would otherwise be less safe. The limit and the check against `--members` stay
for logs without a stamp, since old images have no others.

## The collision with suspension

If D and E were suspended, images of A, B and C from that minute can elect. So A cannot then be replaced: its image and two old disks would be within the assumption.
We looked for a better rule, and found none:

- *The three need a proven run among them.* Then a power cut with a zone down needs an operator, which is what suspension is for.
- *The excuse expires after a day.* The wait falls from 9.4 days to 3.4, since the clocks' error is most of it. But a cell with a dead member that is off for a weekend needs a vouch, and there are two lifetimes.

While three rebooted machines may start unattended, so may their images. So the refusal names the flag, the images and the wait. The suspended voters themselves can be replaced at once.
In a cell of three, one reboot that takes over 50 s has this effect, and blocks growth too.

## Costs

- One entry a minute. A commit by a sure majority reads no wall clock. We did not measure the main job.
- A change of voters takes one more commit, and needs most of the new voters up: all three, to grow from three.
- Below version 4, one more synced write an hour.
- The identity model's share of CI went from 93 to 110 s of CPU. The 47 new deep searches hold, the largest with 36 million states. Those that have neither changes, suspensions nor vouches were not run again.
