# An independent review of recovery, salvage and restore

The review attacked the log's frames and recovery, quarantine, `bastion backup --data`, backups through pipes, the wait of a restored
cell, the founding of a restored cell, and the runbook's sections on salvage.

## Reproduced and mended

| what happened | mend | test |
|---|---|---|
| The runbook gave every copy the lowest `--up-to` that any was advised. An old copy in quarantine stopped at an earlier entry, so all five current directories were refused, and the old copy was restored without an error. | Each copy gets its own flag. | `TestRunbook` |
| One block of the log that the disk refused to read cost every later entry, even if the store already had what was in that block. An unreadable label stopped the salvage altogether. | Salvage reads around such blocks, and does without such a label. | `TestSalvageReadsPastABlockThatTheDiskRefuses`, `TestSalvageDoesWithoutLabelsThatTheDiskRefuses` |
| The directory of an earlier cell of the same name gave a report like any other, with a higher index, so the runbook's rule would have chosen it. | The report has the cell's id, and `best_of` refuses a mixture. | `TestRunbook` |
| If damage hit the frame that overwrote a deposed master's entries, the backup held those entries and lacked the new master's. It said nothing was missing, since its index was the higher. | The report compares terms too. | `TestSalvageReportsALaterTermBeyondTheDamage` |
| With three disks lost and a fourth replica down, status said to wait for the fourth, which could not help. With all five set aside, it said only that the disks were empty. | Both now name `backup --data`. | `TestStatusAdvisesSalvageWhenMostDisksAreLost` |

## Reproduced, and only documented

A restored cell let a client create an ephemeral file after 8.2 s, while the session that had one of that name in the old cell still had its
lease. To prevent that, every ephemeral file would have to wait two minutes, and so would every member of a group. No recipe uses an ephemeral
file to keep others out, so the guarantees now say that it does not.

## What held

- A flood of imitation frames, and then a restart: no replica set anything aside.
- After 750 writes of 250 KB, with deletions, elections and a `kill -9` of all five, each replica's salvage had the revision and size of a live backup.
- Five founders, given that salvage by file or by pipe, formed a cell. A founder with another backup was refused, with the reason.
- A backup of a cell that was still waiting restored to a cell that waited in full.
- A live backup was never taken from a replica of another cell of the same name at a member's address.

By reading only: the secret is never taken from a place that a client can write, and every change that alters a cached answer is held by the wait.

## The fault tests that had been changed

- `TestNobodyAcknowledgesForAnother` still failed 12 times of 12 when the master ignored acknowledgements, but by milliseconds, where it had had 30 s.
  It now also asks the master how the wait ended, and that alone catches the same fault.
- The gateway's test under load ends after a minute, so a session lease of two minutes is as good as one of an hour.
- The test of power cuts at a start was kept when the test of earlier formats was split, and raising a label has its own. The tests of quarantine became stricter.
- The test of torn tails had stopped cutting the log 4 to 7 bytes into a frame. It now cuts at every byte. The fuzzer now gives its input to salvage too.

## Left

These are from reading, and were not reproduced.

- If damage hits the store's last entry, and the next is of a later term, salvage cannot be sure that it follows, and leaves out the rest. It says so.
- A `DISPUTED` file stays behind when a directory is set aside, so the report on that copy does not mention the dispute.
