# A second independent test of the operator's tools

This tested commit `c540377c`, with `a02c09d` as the previous release. Every server was its own unchanged process.
No acknowledged write was lost, and no read, lock or sequencer was wrong. Six bugs were found. The worst leaves old and revoked certificates working.

## What ran

- Nine recorded runs of about three minutes (seeds 3 and 6 twice, and 7, 9, 11, 12 and 15). Each began on the previous release, mixed the two, and raised the version under faults.
  Among kills, reboots, partitions and wiped or rolled-back disks, they replaced members, took backups, renewed every certificate and revoked the old ones, and put back images from before the raise with their old program.
  Seven passed. The first runs of seeds 3 and 6 failed only for HTTP callers, because the checker went on showing a certificate that it had revoked. Both passed once it reloaded its files.
- The runbook ran as written, with its stand-ins for ssh and systemd, beside twelve sessions that held locks, half with leases of 3 s. It covered an upgrade, going back, a second upgrade, the raise,
  a disk, a replica, renewal, revocation, the authority and a backup. Of 154,730 calls the slowest took 0.2 s, and no session was lost. A restore and a salvage followed.
  In a second run the old program was refused by a raised cell, and the backup from before the raise was restored with the old program and upgraded again.
- In 28 rounds every replica was killed under load while a member was being replaced, some in mixed releases. The best of three salvaged copies had all of the 40,366 acknowledged writes.
- The right to read was taken away 150 times under faults, while its holder used HTTP, JSON polls and DNS. None of 26,023 answers came after a revocation.
- A lowered quota of interests cost no watcher its news through failovers, a freeze and a restart. Certificates that had been renewed expired everywhere within a second, at no cost.
  A restored cell granted 3,000 waiting locks after its three minutes. Twelve slow backups held up neither a stop nor a repair, and those that were cut short exited 3.

## What was found

1. In a cell whose name has a dot, the runbook's replacement of the authority succeeds and replaces nothing. The old authority's administrators still write, later revocations have no effect, and the new credentials are refused.
2. In TLS, wall clocks matter, though the guarantees say that they may jump. A master whose clock goes back two hours stays master but refuses new connections. A restarted proxy cannot link, its pinned clients lose their locks,
   and `handover` and `backup` are refused. A holder whose own clock jumps past its certificate's end loses its lock.
3. `evict`, `sessions`, `top` and `slow` exit 4 if the first address is a revoked former member, and `holders` then shows empty details. They also try hung addresses one at a time, for 2 s each.
4. `vouch` says that a voter is no member, if it asks a cut-off replica that missed that voter's arrival.
5. After a restore, ephemeral files that wait can use up their principal's share of the pool for changes. That principal then opens no session for two minutes. It was shown with 7,820 sessions, of which 820 had large files.
   By arithmetic 86,000 with small files would do the same. A run of that size was too much for three cores.
6. A replica that was upgraded and put back does not repair itself if its label is damaged, since the old release takes the file `WITNESS` for a stranger's.

## Not covered, and leads

Nothing ran under real ssh or systemd, and no unsynced data was dropped. Cells at version 1, disputes after an audit, entries that cannot be applied and the Python client were not tried.

- If the runbook's replacement of a replica is typed again after the removal, it stops at `member remove`, as was seen. After an interruption at that point the old replica would stay unrevoked.
- By reading, one server that refuses a client because of its own clock makes `election.Lead` give up for good during a long outage of the others.
- By reading, a server whose own certificate cannot be reloaded takes up no new `revoked`, and says so only once in its log.
- By reading, the runbook's `restore_all` passes neither `--require-proof` nor `--grow-to`, so a restored cell silently loses that choice.
- By reading, `certs revoke` would join two serial numbers if the authority's `revoked` had been edited by hand and lacked its last newline.
- A learner whose store is stuck, or whose state is in doubt, may still count as ready to take a voter's place. That was not tried.

## What became of these

These were then mended: [the authority](../bugs/authority-was-not-replaced-in-a-cell-with-a-dot.md), [a clock that goes back](../bugs/wall-clock-that-went-back-shut-callers-out.md),
[bad addresses](../bugs/one-bad-address-ended-an-operators-question.md), [`vouch`](../bugs/vouch-believed-an-old-list-of-members.md) and [waiting ephemeral files](../bugs/waiting-ephemeral-files-shut-out-their-principal.md).
So were the leads about [a repeated replacement](../bugs/repeated-replacement-left-the-old-member-unrevoked.md), [a restore's plan](../bugs/restored-cell-lost-its-plan.md), [an unended line](../bugs/revocation-was-lost-in-an-unended-line.md), a server that cannot reload, and learners.
A clock that jumps ahead, and [the label after a rollback](../bugs/previous-release-takes-new-files-for-a-strangers.md), are known issues.
