# A third independent test of the operator's tools

This tested commit `847fe015`, with `a02c09d` as the previous release, and the parent of `7eb1e5a8` as a release of cell version 1. Every server was its own unchanged process.
No confirmed write was lost, and no two jobs ran under one lock. One way was found for the runbook to lower sequencers, and five small faults.

## What ran

- **The start of a job (`b62bb3eb`).** In 234 starts of `bastion lock`, with and without a cgroup, the holder, guardian, sentry or launcher was stopped, killed or signalled in its first moments, while a second holder waited.
  No jobs overlapped, nothing hung, and no job that exited 0 was cut short. The twelve that exited 126 ran nothing.
- **Small threads (`32eef885`).** No run failed under a `ulimit -v` of 1.7 to 2.5 GB. It can still crash at some limits between 1.4 and 1.65 GB, as `a02c09d` does near 1.45 and 1.6. Stack limits from 64 KiB to unlimited did no harm.
- **A silent voter's doubt (`730c5ee9`).** Sound voters could not be removed beside a dead voter in doubt, nor during twelve restarts of it. They could once its disk had been replaced. Timed-out changes of membership gave the cell's reason.
- **Random jobs.** Fourteen runs of up to 200 s replaced members under reused names and addresses, shrank and grew cells, moved them, wiped disks, took backups, changed releases and raised the version, while replicas were killed.
  Ten passed, with 438 jobs and about 15,000 confirmed writes. Three ended because the script destroyed the only replica of a cell of one, and one because of find 2.
  Five of the ten also had a proxy, four lasting holders and about 2,000 calls of `bastion lock`. No holder lost its lock.
- **A raise that is cut short.** In 47 rounds every replica was killed during `raise-version`, some or all went back to the previous release, and then forward again. No write was lost and nothing was set aside.
- **Recorded runs.** Four ran for 150 s each under faults, and were raised to version 3. The one that began on `a02c09d` passed. Three began at version 1, and gave no wrong answer.
  The checker failed those because it expects a session's own lease, which version 1 does not grant. In one it also expected a restarted replica of that release to count at once, though that release has no witness.
- **Restores.** Founders of two releases formed one cell. Founders with different backups, incarnations or plans formed none. Earlier programs refused a raised directory, and changed no byte of it.
- **A dispute.** Bad memory split five replicas three ways. All halted and stayed so through a restart, and the runbook saved all five copies, each marked as suspect.
- **The command line.** A lock held through the deletion of its file and the loss of the right to it. `watch` ended on the latest state after each of 60 bursts of changes. A new proxy found its cell from an out-of-date list.

## What was found

1. The runbook's Restore, typed as written after its Salvage and with a backup from before that, founds incarnation 1 after incarnation 2. Every step succeeds, and sequencers and generations fall.
   The text warns that the number must rise, but the page supplies the numbers, and its check looks only for the one name.
2. `member add` should wait until a move has been logged, but goes through just after the replicas restart. No lasting harm was seen.
3. `bastion lock` has four small faults. Without `/dev/null` it runs nothing, and blames the limit on processes. With `GOMAXPROCS` at 128 or more it takes more than the documented 55 threads.
   Unlike flock(1), it does not leave TERM, QUIT, USR1 or PIPE ignored for the job, and it does not run a script that lacks a `#!` line.

## Not covered, and leads

Nothing ran under real ssh or systemd, and no unsynced data was dropped. Certificates were read about and used, but not rotated under faults. These leads come from reading, and were not tried.

- Any byte on the sentry's output counts as ready. An emulator that replaces a program's first argument would make the sentry print its help instead, and the job would run without one.
- The sentry does not get `LD_LIBRARY_PATH`, so a program that needs it would always exit 126.
- `handover` can exit 1, which says that nothing changed, if the reply to a first request that took effect is lost and the next master refuses.
- `stat` counts at most 10,000 holders or waiters, and the page on the command line does not say so.
- `backup` can use up its default timeout on two followers whose stores are stuck, before it asks a sound one.
- If `certs.old` is left from an earlier replacement of the authority, the first step fails without a message, and the other two succeed and replace nothing.
- If every disk is lost, the runbook cannot notice that an incarnation has been used before.
