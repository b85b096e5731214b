# Bounding the work of one step

## The problem

An independent review stopped a cell in three ways: a lock whose record passed 16 MiB, a session whose end was quadratic, and an
expiry that dropped 1,024 members from each of 80 ephemeral lists. In each, every count was within its limit and their product was not.

Reading every loop in `internal/core/state` and `internal/core/master` found more of the kind:

- A release granted all its shared waiters in one entry, and so did the end of a restored cell's wait.
- To gain or lose one of 65,536 interests moved up to a megabyte. An audit hashed all their names, and the sweep of the register sorted them.
- Setting the ACL of a list parsed it again, 128 times in one change.
- One change could create 4,096 directories, or drop 1,024 members from each of 128 lists.
- A new master sorted all lock-delays, and every tick walked them.
- The bound on cachers found in one step was for each name, not for the step. So was the bound on watchers woken.
- Nothing counted operators' questions, or the invalidations that renewals carry.

The benchmark found one that reading had missed. Its first version happened to use high lane numbers, and a save then held the loop
for 220 ms, copying up to 1,024 lanes for each session.

## The choices

Only the chosen designs were built. The others were rejected by argument.

**A record for each claim**, and not a cap on a lock's claims. A cap that allows 100,000 still rewrites 3.4 MB for each change to the
lock. A lock is granted in order of arrival, so one number in the key orders holders and waiters alike. Lanes are paged for the same reason.

**Steps that the master proposes**, and not a backlog that each entry works off by itself. The state says what is left (a session is
ending; a lock is grantable), so nothing is handed over at a failover, and pace and fairness stay in the master, where they can change without a new cell version.
Promotions are limited for each entry and not for each release, because waiters can arrive between a proposal and its application.

**The master names the interests that an ending session loses.** Replicas hold them in different orders, and to sort 65,536 names is
itself too long a step. The price is that the names go through the log once more.

**A list may not be ephemeral.** The alternative was one loss that stands for every list. While it was contested nobody could cache
anything that a list lets them read, so one tenant could have denied caching to all. Nothing in the project uses an ephemeral list.

**An audit samples a large session by the numbers of its interests**, which are the same everywhere. A client that gives them all one
number exempts their names from the audit. That costs only the check.

## Figures

`go test ./internal/core/master -run '^$' -bench LongestStep`, on a 32-core machine with a load average of 70 to 130 from other work, so
the figures are high and rough. Before is one run at `7eb1e5a`, and after is the best of three.

| longest step, ms | before | after | after, with `GOGC=off` |
|---|---|---|---|
| 100,000 sessions wait for one lock, share it, and close | 179 | 13 | 8 |
| 32 sessions with 16,000 claims each expire | not run | 22 | 7 |
| a session with 65,536 interests of 1 KB expires | 131 | 7 | 2 |
| 4 sessions with 1,024 ephemeral files of 1 KB paths expire | 31 | 14 | 7 |
| one change to 128 files that 30,000 sessions cache | 593 | 38 | 27 |
| 100,000 files are made in one directory, and listed | 157 | 27 | 17 |
| one change makes 1,024 directories | 7 | 5 | 3 |
| 16 long lists are written and deleted | 129 | 3 | 2 |

With 100,000 sessions the largest record fell from 3.4 MB to 48 bytes, and all are granted within 0.98 s of the release. With the
lists the largest entry fell from 16.9 MB to 133 KB.

## What failed

- Halving the effort that a turn allows for changes brought the directory's case to 10 ms. But then 16 of 64 honest deep changes were still
  being retried after 5 s, since a client backs off after each refusal. The allowance stays.
- At first a session was marked as ending before its first step, and so one of its own waiters was turned away where version 1 granted it. The simulator's model
  disagreed in one seed of 1,400. Now only a step that leaves work marks the session, and an end in one command is as it was.

## What is left

- Finding 32,768 cachers takes ten times as long as usual when each already owes many acknowledgements. Smaller parts would slow the usual case.
- Every tick still visits every open invalidation. [A review](runs/review-steps-and-shares.md) measured that, and closed the other gaps that were listed here.
