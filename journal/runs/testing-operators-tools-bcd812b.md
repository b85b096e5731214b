# A fourth independent test of the operator's tools

This tested commit `bcd812be`, beside the releases `a02c09d` and `847fe015`. Every server was its own unchanged process.
The servers lost no confirmed write and gave no wrong answer. One narrow way was found for the runbook to lose writes, and three small faults.

## What ran

- **Mixed releases.** In five cells, the replicas and a proxy changed among the releases for 100 s each, with kills, wiped disks and backups. Two cells were raised to version 3 on the way.
  The load made about 340,000 calls that locked, deleted and listed short and long paths, and half of its workers checked each answer against a model. No audit differed.
  Every release made the same salvage of each directory, byte for byte. Founders of mixed releases restored the salvage and a live backup, with all the modelled files.
- **Recorded runs.** Four passed: two mixed with `847fe015`, one with `a02c09d`, and one of this release alone. A fifth failed because the checker took every earlier release to found a cell of version 2.
  The same seed is among the four, run with a copy that asks the program. That change to the checker has not been reviewed.
- **The runbook, in TLS and under load.** From `847fe015` it upgraded, went back, upgraded, renewed and revoked certificates, replaced the authority twice, replaced a replica and a disk, raised the version and salvaged twice.
  Replicas were killed and paused during the jobs on certificates, members and the version. Four holders kept their locks until the salvage, and all 680 writes survived.
  From `a02c09d` every job passed as far as the second replacement of the authority, where the test's own script hung.
- **Random jobs.** Five runs made 293 replacements, moves, wipes, backups and changes of size, under kills, with about 10,000 writes. All passed.
- **Vouching.** In 42 rounds every machine rebooted, and one or two replicas were dead, hung, wiped or rolled back. No write was missing in the 39 rounds that were read back at once. In the others the vouch had timed out (find 4).
- **Backups and salvage on small disks.** Under overwrites, 21 live backups and 24 salvages were restored, and lacked nothing. Of 96 damaged copies, each gave a backup that reached as far, said `MISSING`, or was refused.
- **Old credentials.** A leader that kept them lost its lock after a revocation and after its authority was dropped, at a replica and at a proxy. That took 48 s, since its server had just been restarted.
- **The command line.** Three releases of the command gave the same exit statuses against three of the server in about 80 cases, mostly of `lock`. The exceptions were `raise-version`, and `a02c09d`'s backup of a cell at version 3.
  In 40 cases the holder, guardian or sentry was killed or frozen, with and without `/dev/null` and a cgroup, and with a script that has no `#!` line. No two jobs overlapped.

## What was found

1. If all five machines restart between the runbook's `stop_all` and `restore_all`, the old cell serves again and the job still exits 0. Writes that it acknowledges are gone at the next restart, which opens the restored cell (3 runs of 3).
   The units stay enabled, `systemctl enable --now` leaves a running unit alone, and `ready` does not ask which cell answers. The window is a few calls of ssh. A stand-in played systemd.
2. The runbook takes any name in `/var/lib/bastion` that ends in a dot and up to five digits for an incarnation. With `core.54321` there, no restore is allowed, and no message names the file.
   A new name with no number, such as `prod2`, is refused only after the cell has been stopped.
3. `member add` still goes through before a move is logged, if a follower that kept its address restarts about once a second (8 cells of 8). No harm was seen. The earlier cases, with pauses and single restarts, are mended.
4. An operator's command lets its addresses vote again at each step. With an out-of-date `--cell` and a hung member, `vouch` for four replicas took 9 to 11 s, and exceeded its default timeout in 5 tries of 8. With `847fe015` it took at most 2.2 s.

A salvage of an undamaged replica said `MISSING` after 8 of 40 kills under large writes, as `847fe015` did after 9. That false alarm is a recorded cost, but its window lasts until the log's next write. It never followed a clean stop.

## Not covered, and leads

Nothing ran under real ssh or systemd, and no unsynced data was dropped. No cell was larger than 30 MB. The runbook was not run with `PLAN` set. These leads come from reading, and were not tried.

- Since each step of a command votes afresh, one command could act on two cells if a stray answers first at a later step.
- A master that keeps an old `--members` during a move waits for the shorter time, so `member add` may slip past it more easily.
- `bastion vouch` with a wrong last name exits 1, though it has vouched for the names before it.
- The runbook's `whole` looks for "2 more failures", so its Upgrade cannot pass in a cell of three or seven.
