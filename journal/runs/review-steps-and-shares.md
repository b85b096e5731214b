# A review of steps, shares and full disks

An independent review looked for wrong answers and lost data in what [work](../work.md), [shares](../shares.md) and
[disk space](../disk-space.md) changed. It ran on a 32-core machine that was shared with other work, at a load average of 60 to 100, so the times are rough.

## What broke

[bugs.md](../bugs.md) has each in full.

| | mended by |
|---|---|
| P3: the sequencers of a session that was ending in steps stayed good after its ephemeral files had gone. | They are stale from the first step. |
| P10: replicas that were stopped while they waited for room lost their proofs, so a majority of them could not serve. | A write that only stopped waiting keeps the proof. |
| At its principal's share of memory, a session's writes could all time out, and its release could wait for ever. | The lowest free lane is taken, and a release may add eight. |
| The end of a save of 500,000 files held the loop for 223 ms. | Contents leave memory in parts: 14 ms. |
| A replica that was catching up applied 2,076 entries without a break. | 32 at a time. |

## What held

- **The simulator now reaches steps.** Every fifth seed has steps of one or two things, and every seventh a small cap, disks that keep filling, and large changes
  that fail. With the mend for P3, the 3,430 such seeds up to 12,000 had no violation. Sessions expired in steps in 1,018 of them and closed in steps in 617,
  and in 119 the end outlived its master. Waiters were granted by a later entry in 582. The cap refused a change in 1,051, full disks in 993, and a failure was logged in a change's place in 1,232.
- **A raise of the version among the faults, and a small pool for sessions.** This needed changes to the cores that were not kept: cells began at version 1 and rose
  at revision 40, and half of the seeds had a pool of 8 to 40 KB. Of 1,715 seeds, 810 raised the version and 364 had a change refused for the pool. None gave a wrong answer.
  57 did not recover, all with the small pool, which the sessions' lanes can fill for good. They led to the third row above. After that mend 46 did not, and those were not examined one by one.
- **Old and new code at version 1.** The generator of `internal/test/compat` made 465,300 entries from 150 other seeds, each with a restore. `7eb1e5a` and `f1bc38a` gave the same
  outcomes, records and audits as this release for every entry. Those sessions are small, so this says nothing of one with over 1,024 interests.
- **Restarts.** `TestRestartsBetweenStepsChangeNothing` compares a state that is never restarted with one that is read back between steps, between the parts of a save, and around a raise of the version.
- With every mend, seeds 1 to 3,000 had no violation. Masters were then made to crash between steps: the end outlived its master in 232 of 1,715 such seeds, again with none.
- By reading only: a save that is prepared in parts takes its position with its last part, and a key that changes meanwhile is taken again.

## What is left

- Every tick visits every open invalidation. The pool for changes bounds them: one principal could open 78,848, and a tick then took 2 to 4 ms,
  19 ms when all were declared, and 29 ms when all lapsed together. That was left as it is.
- A principal that is far beyond its share, because others have grown or the pool has shrunk, cannot delete in a new lane. It can in its old ones, and it can close.
- No seed that is kept has a small pool for sessions, or begins at version 1.
- A set-up once failed with "this replica has yet to join a cell". It was not reproduced. By reading, a proxy that runs by itself welcomes clients without a cell's id until
  it has met a replica that has a master, so the likely cause is that it met none before the caller's deadline. The message now says that a master is needed.
- A replica that is stopped while its disk is full reports that it has failed, since it cannot close its files cleanly.
