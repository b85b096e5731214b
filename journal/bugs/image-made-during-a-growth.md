# An image that was made during `member add` was a second master

Found by an independent test of replicas and disks, and at first [met with a wider word](word-outlived-its-command.md). The operator of a cell of one destroyed its images, and gave `--images-destroyed`.
A scheduled snapshot was taken while the new members caught up. Started later out of their hearing, it elected itself. So did images of two of three that grew beside a suspended voter.

**Cause.** The growth was announced only when the learners were ready. Until then the log was that of a sole voter, who asks nobody.

**Options.**

| option | result |
|---|---|
| Widen the word to the command's end. | A weaker promise, and no fix. |
| Announce at the first request, and keep that through terms. | Stamps withdraw announcements, so it takes a new kind, and version 9. |
| Every learner is awaited after a power cut. | An ordinary replacement or growth beside a dead newcomer would need a vouch, for nothing. |
| Learners count as announced while the voters are too few to overlap their promotion. | Chosen at first, and [since replaced](absent-learners-stopped-a-cell.md). The entry that adds the second learner takes the word, and already shows this, so nothing new is stored, and it holds at version 8. |

**Wrong guesses.** The model (`-growing`) broke two drafts. Such a sole voter's log must expire, or its image elects beside the learners' once all three are former members (`GrowingSoleNeverExpires`).
And if the suspended voter returns, the change commits with no learner, whose answers then stop nothing (`WordNeverLapses`). So the command tells the master at which index it gave the word, and that lapses at a later suspension or return.
Release 0.8's command does not say so.

**Tests.** `growth_test.go`, with four mutants.

**Cost.** While such a growth is under way, a power cut needs the learners' answers, or a vouch. A process that restarts needs nobody. To remove a learner ends that.

## What was tried for `--bad-disks 0` below version 9

Release 0.8 grew such a cell with no word, so a sole voter's disk of version 8 is byte for byte the same whether its cell grew or not. That holds for a disk that this release wrote, too, since the cell may go back to 0.8 and grow there,
and a new field in the log would halt 0.8. With nobody to ask, the replica has only the log's age:

| age | it serves | it waits for a vouch |
|---|---|---|
| over a week | A former member's image is a second master, within every assumption. | A cell that never grew needs an operator after a week off. **Chosen.** |
| under a week | A present member's image is a second master. That is a bad disk, in a cell that was founded for none. **Chosen.** | A cell that never grew needs an operator after every reboot. |

Both remain known issues, each with its test.
