# An independent review of the ordered feed

## What broke

**A scan gave away the names in a directory that its caller could not read (A1).** A full page ended with the next path in the index, whoever might see it.
A caller chooses where a scan begins, and can fill a page with one change, so it could list them all. No contents were given, and no release had this.
The scan now leaps over such a directory's stretches of the index, and a page that ends at one names a stand-in.
`TestAScanNamesNothingInADirectoryThatMayNotBeListed` failed first, and catches two mutants. Scans of 1,500 random trees with random ACLs then matched a plain walk.
The stand-in still shows whether the directory has any child, and any grandchild.

## What is open

**Thousands of feeds on one client are costly.** A client with over 64 calls shares none at its proxy, and the master makes a copy of the page for each.
Three replicas, a proxy and the client shared a few cores, and one file of 250 KiB was read. An idle replica takes about 75 MiB.

| calls at once | master's peak, MiB | proxy's | time |
|---|---|---|---|
| 4,000 of `Next` | 943; 800; 773 | 623; 556; 530 | 4.7 s; 5.1 s; 5.4 s |
| 12,000 of `Next` | 899 | 516 | 11,294 were done in 15 s |
| 12,000 of `ReadTree` | 639 | 1,044 | 11.4 s |
| 4,000 of `Next`, with a change's bytes charged five times as much | 580; 530 | 319; 374 | 6.0 s; 7.8 s |

The peak did not grow from 4,000 calls to 12,000. But a turn's pages are bounded by work and not by a budget of memory, and a small replica was not tried.
The higher charge gained too little, and was not kept. Five more runs of it had their cores taken by another load, and in three the master was replaced again and again.
The code as it stands was not run in those conditions.

**A master of `b30bd03c` refuses a feed with "a request must ask exactly one thing".** `ls -R`, `watch -R` and `rm -r` exit with 2, and nothing is deleted. The error does not name the cause.

## What held

- Eight callers made 7,305 calls of `Mirror.View` under the race detector, through 300 forced readings, a failover and a restart of the whole cell. None was stale, or had half a transaction.
- `watch -R` ran at version 3 with an old follower, through a root that was deleted and made again as a file and as a directory, a member that left, and a restart of every replica.
  It showed each change once. It showed nothing of `/dd` or `/d-x`, and `rm -r /d` left those.
- With the fix, 473 simulator seeds from 65000001 on had no violation.
- A restored cell and a master that has just installed a snapshot were only read, in the code and its tests. A session's ephemeral files all go in one revision.
