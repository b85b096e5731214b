# An independent review of upgrades and audits

It attacked P12: cell versions, the directory's label, the protocols' ranges, `raise-version`, the fixtures, what replicas do
about an audit, and the runbook's sections on all of these.

## Reproduced and mended

| what happened | the mend | test |
|---|---|---|
| With two of five down, a replica that an audit had outnumbered forgot it after 64 audits (13 s), and could then serve its wrong state until the audits came round again. | A doubt lasts until the audits have gone round the whole state. | `TestDoubtOutlastsAuditsOfOtherFiles` |
| In a cell of three with one damaged replica, the loss of the third's digests for 300 ms left two replicas in doubt. They handed over to each other, and since neither served there were no more audits. All three were up. | Every replica repeats its digest of an audit that differed, and a master in doubt goes on proposing audits. | `TestDoubtEndsThoughTheDecidingDigestWasLost`, `TestDoubtEndsByLaterAudits` |
| At one against one, a master in doubt sent its state to a third replica with an empty disk. That copy would have decided the vote. | A master in doubt sends no snapshot. | `TestStateInDoubtIsNotCopied` |
| Two different programs that were both called `(devel)` counted as one release, so the outvoted replica set its data aside and did not halt. A build in a git worktree gets that name too. | Such a build is named by a hash of its executable. | `TestCarelessReleaseHaltsAndLosesNothing`, whose second program no longer has a name |
| Of 19 incompatible changes made by hand, 10 passed `internal/test/compat`, among them the removal of byte quotas, of cancelled claims and of the check of a sequencer's tag. | Scripted steps for the rules that coverage showed were never run, and a fixture of limits. | `internal/test/compat` |
| The runbook's upgrade went on to the proxy after the first replica had refused the new program. The new proxy could not reach the cell, and served nobody. | It stops. | `TestUpgradeStopsAtTheFirstReplicaThatIsNotReady` |
| A restored directory's label stated the oldest version and not the backup's, so an older program opened it. | The label is raised before the first save. | `TestRestoredDirectoryStatesItsBackupsVersion` |
| `member add` of a program that is too old waited for its whole timeout, and then gave no reason. | It fails as soon as the joiner has halted, with the joiner's reason. | `TestAddingAReplicaThatHaltsFailsWithItsReason` |

Chained hashes were built first for the first two: each hash covered the one before, and was saved with the state. That was
shorter, and kept a finding through restarts too. It was dropped because a finding could then never be taken back. A cell that had
halted did not recover when its damage was undone and `DISPUTED` removed, which `TestCellWithNoMajorityStaysHaltedUntilAnOperatorChooses`
showed. An idle cell's records also never stopped changing, which failed the simulator's check of recovery.

## What held

- A rolling upgrade from `ea71ce9`, and from `34be595`. The new program refused the directory and left every
  byte of it as it was. On an empty disk it was refused by its peers. Both cells' backups restored, and both old clients used the restored cell.
- No way was found, by reading, for a client to get an entry into the log that a follower cannot decode, or for the digest of a removed
  replica or of another cell to count.

## What is left

- A replica that catches up by snapshot before any audit has reached the damage still copies its master's state, right or wrong.
- A restart ends a doubt until the audits reach the same part again.
- A joiner that is too old is listed as a learner before it halts, and must be upgraded or removed. It never votes.
- A new client cannot use a cell from before there were versions, and says only that the replica "has yet to join a cell".
