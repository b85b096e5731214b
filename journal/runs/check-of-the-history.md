# An independent check of history and undo

The checker wrote none of the history. It held [the manual's page](../../docs/history.md) and rules H1 to H3 against the code, and against real processes in TLS.
Each cell had three shared cores of an overloaded machine, so nothing here is a timing.

## The record

Four principals, each with a closed directory, wrote, deleted, locked, read the past and reverted through a proxy. Keys were Zipf-distributed, and files had 0 to about 16,000 bytes.
Each kept its directory as of every revision. An administrator followed `history -R`, and purged a secret every few seconds. Some runs had a busy principal too.

- Every event must be there once and in order, or lie in a gap that is shown. That was checked as followed, and again with each replica down in turn.
- `get --at` must give the recorded bytes or refuse, and a revert must leave exactly the recorded tree.
- No principal may see another's directory, and no purged secret may be in any `history/`.

The check caught a planted wrong event and a planted wrong value. In 17 runs of 30 to 70 s it found no wrong value, no event lost outside a gap, and no purged secret. Nine of them came after the fixes below.

| faults or load | result |
|---|---|
| kills, pauses, wiped disks, all killed at once, members replaced; three and five replicas | no gap |
| a rolling upgrade from `1c4515cb` | one gap, at the start |
| a flood into a history of 4 or 8 MiB | the quiet directories lost nothing, and the limit held |
| power cuts of one replica and of all, on ext4, with backups | no gap |
| disks filled by another program | see 7 below; with all of them full, one run left a gap of a few revisions, which was shown |
| 40 readers of one principal, each asking for all of a history of 5 MiB | the others' reads and writes went on |

A restore, expiry by age, the status page's data and bad input were tried by hand, and were right.

## Bugs, all fixed

| | what | found by |
|---|---|---|
| 1 | One who was taken off a list got a deleted file's contents back by making a new file of that name. | reading, then a test |
| 2 | A list still admitted its members at the revision that deleted it. | likewise |
| 3 | A revert gave a file its directory's new ACL, if that was opened after the plan. | likewise |
| 4 | `--last` counted hidden events. So they could be counted, and a status page could be empty beside a busy closed directory. | likewise |
| 5 | A write and a change of ACL in one transaction showed only the write. | likewise |
| 6 | A client's read that met a rewritten file had the replica delete another, sound file as damaged. Peers hid the loss; a cell of one would not have. | a revert that was refused for want of a right, and then the logs of two runs |
| 7 | One replica whose disk had been full answered with a gap for events that the others had. The follower skipped 13 events. | the record |
| 8 | A replica took itself for caught up in the middle of the last entry. | reading, then a test |
| 9 | Just after a restart, rights could be judged by a state older than the history. | likewise |

The first guess for 6 was a file that a power cut had left short. But one of the two runs had no power cut. That 6 also caused the refusal is inferred from their times.

## What is left

- A quiet subtree beside thousands of busy names shows a gap though it has lost nothing. It is a [known issue](../../KNOWN_ISSUES.md).
- The manual said that a deleted node is judged by its last ACL. That holds for its contents. Its events are judged by the ACL that each had, since to find the last would take a search for each name. The manual now says so.
- From reading alone: in a revert of several transactions, a file that is made again takes its directory's ACL, even if somebody changes that between two of them.
- From reading alone: `--last` by a client gives fewer events if it takes over a second to pass hidden ones, and two principals can keep a replica's two scans busy.

## Storage

**Files that are cut in steps.** A file is cut only when it has no name, that is durable, and the kernel says that nobody has it open. So no backup or snapshot that has opened it can see it shrink.
Of 19 power cuts, 18 came just after it was seen that a replica had a nameless file open for writing. Nothing was lost or quarantined, and each backup, of a live cell or with `--data`, verified.
Whether `make power-test` itself has files that large was not checked.

**The bound on unsaved bytes.** These cores could not bring a replica near 128 MiB, so a build with a bound of 2 MiB took 24 writers of 250 kB files through kills, pauses and a wiped disk.
Of 614 large writes, 23 waited over 5 s, and none failed. No small write took over 5 s.
