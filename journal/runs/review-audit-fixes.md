# A review of the fixes to audits, checksums, salvage and the runbook

An independent review tried to break the fixes for copies of a wrong state, forgotten doubts, altered log entries,
a salvage's report and the runbook. It also checked the existing tests that they had changed.

## What broke

Each is mended, and its test was seen to fail first.

| what | test |
|---|---|
| A backup or snapshot was delivered whole though its source had been found wrong since it began. | `TestStateThatIsFoundWrongWhileItIsSentIsCutShort` |
| When many sessions ended, a doubt ended before an audit had returned to the wrong session. | `TestTourOfTheSessionsEndsOnlyAtTheOldest` |
| A right replica's passing doubt stayed on its disk for 100 ms after each audit, where a restart would make it last. | `TestPassingDoubtLeavesTheDiskAtOnce` |
| An altered membership, admission or master lease was accepted and applied. | `TestAlteredEntryOfConsensusIsNotAccepted` |

The runbook had also joined the three steps of replacing the authority in one line, which leaves no time to reach the clients. It now says to type them one at a time.

## What held

- The reproductions, on real processes: a second salvage, a raise whose backup fails, a salvage that hides a loss, a power cut after an upgrade, and an entry that is altered on its way.
- The checksum keeps three others from planting their fault: a wrong state copied by snapshot, a doubt forgotten at a restart, and a backup of a state in doubt.
  They were rerun with a wrong value that has the same CRC-32C as the right one. Each planted its fault, and held.
- The way back. A cell of the previous release was upgraded, one replica took a snapshot and so had a `MARKS` file, and all were put back. The cell
  stayed whole, and the previous release restored a backup that the new one had taken.

## What is left

- The previous release takes a directory for a stranger's if it has `MARKS` and its `BASTION` file is damaged. It then refuses to start and changes nothing, where it would have set the data aside.
- From reading: a crash can still fall between a digest and the sync of the doubt that it raises or ends. The first is as if the audit had not yet come, and the second costs one replica a tour.
- From reading: an audit only samples a very large lock or session, so a tour can confirm a state without returning to the claim that raised a doubt.
- From reading: the runbook renames a key and its certificate one after the other. A power cut between the two leaves that one server unable to start until `send_certs` is run again.
- The simulator keeps no marks across restarts.

## The tests that had been changed

| test | verdict |
|---|---|
| `TestDoubtEndsByLaterAudits` | As strict. It only keeps the third replica from becoming master from the start, and its times and assertions are the same. |
| `appendToEntries` | As strict. It drops the checksum, so that the receiver still meets the unknown field. |
| The simulator's `payload` | As strict. It reads the new kind of entry too. |
| Three mutants of V4 | They break the same rules in code that has moved, and are caught. |
| `TestRunbook`, `machines.sh` | Stricter, since the status of each block is checked. |

This review changed two more. `TestDoubtOutlastsAuditsOfOtherSessions` has one more assertion, and the mutant of a tour of the sessions follows the new condition.

## Where `TestRunbook` spends its time

It took 89 s of its 120 on a heavily loaded machine. About 50 s are waits that load does not change: 15 s of `curl`'s retries, 15 s for two restored cells to
allow writes, 12 s of the page's own sleeps, and 6 s of reads that must time out. The rest is syncs and starting processes. The page now syncs 13 copies of the program, 600 MB in all,
which waits for whatever else uses the disk. In this test `sync` now only checks that its files exist, since the stand-ins' disks forget nothing and another test checks
the syncs. The stand-in for ssh also starts fewer processes. The limit, the steps and the faults are unchanged. It then took 70 s beside the rest of its package on four cores.

Four copies at once on four shared cores took 84 to 88 s each. In a second such round the machine had twelve runnable threads for each core, and all four reached the limit
about halfway down the page. None was hung. So the test still needs a machine that is not starved, and only a longer limit would change that.
