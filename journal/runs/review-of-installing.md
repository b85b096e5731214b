# An independent review of packages, `roll`, `member replace` and asyncio

It used real processes on two crowded cores, with a client of `b30bd03c` writing throughout. No acknowledged write was lost.

## What broke

| trial | before | now |
|---|---|---|
| A roll's command does nothing | It reported that every server "serves again", and exited 0 | It stops at the first |
| The command returns a second before its restart | All three replicas were down at once, and a write waited 6.7 s | One at a time; the worst write took 1.1 s |
| Two rolls of different replicas of three | Both went on, and writes waited 2.1 s | Both stop after their first replica. Writes still waited, for 3.9 s |
| A queue is imported into a cell whose master is a few seconds older | New items sorted first | [It is refused](../sequential-names.md#export-and-import), and is in order after a handover |

Each server now draws a number at its start, and status passes it on. A roll wants its own server's to change, and no other replica's, which also stops it if an upgraded replica crashes and comes back.
`b30bd03c` has no such number and drops others', so there the roll still trusts the command, after 2 s. A lock in the cell would keep two rolls apart, but the new program keeps no session with the servers that it is to upgrade.

## What held

- `make dist` built all four platforms. `make dist-test` passed in a fresh clone; no other platform's program was run, and there was no real systemd or container runtime.
- The role `backup` took a backup, and was refused files, locks, eviction and members by the command line, files and profiles over HTTP, and a session at ZooKeeper's port.
- Rolls of three and five replicas and a proxy, by TERM and by KILL; and of three from `b30bd03c`, back, and forward again.
- `member replace` of the master, killed five or six times while that master was killed too, and then run again. Once the newcomer votes, it accepts any unknown name as the old one.
- `bastion.aio`: 6,800 tasks that took locks, 6,100 of them cancelled up to three times at random, left no claim. Nor did `wait_for`. Cancelled waits lost none of a feed's 200 commits, cancelled connects left no thread, and a loop that closed under a waiter did not harm the session.

## The runbook's rewritten tests

Both that were deleted have a successor on the real program, which is as strict: a refused release reaches one replica and no proxy, and a repeated replacement still revokes. The two rows for a failed add and a failed remove are now one command's.
