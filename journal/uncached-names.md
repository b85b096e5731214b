# Writes to names that nobody caches

## The problem

Every change marked each of its names as pending, and carried them in its entry, even if nobody cached them. Two thirds of `region`'s burst are such writes.
Once [shards admit changes](stages.md), that table is the one thing which they would all contend for. ZooKeeper's writes already did without it.

## The rule

From cell version 8 a transaction needs no invalidation of a name in which nobody has an interest at its place in the log. The master guesses from its own state.
If an interest commits in between, the command has no effect, and comes again with all its names, so new cachers can put it off only once.
[`stages.pml`](../model/stages.pml) has the rule and three careless versions. One function, `mayCommit`, now judges ZooKeeper's writes too.

An entry's new interests come after its commands. They would be safe before them, but would put off writes for caches that cannot exist yet.

## What still names everything

| command | why |
|---|---|
| any, while a restored cell waits | Only a change that has names is held back (R1). |
| a deletion or a close | A flood of deletions of one name must not all count as freeing room. And `screenClaims` learns from their names which files may go. |
| a claim | Its names are what says that it may create its file (Q2). |
| one that drops a principal from a list | A revocation has cachers but no interests, and blocks caching only while its list is pending too. |

The design had foreseen only the first reason for deletions. The one about claims was found by reading every use of `Invalidated`.
The exceptions go by the command and not by the name, so that the master and the state share one cheap test. A close could spare its directory's listing, but groups are watched anyway.

## What it gains

`BenchmarkChanges/writes=46` at cell version 8, with the guess and without, side by side on a shared machine. These are µs a change, in three pairs of runs.

| | receive and finish | the same, over that run's time to install |
|---|---|---|
| every name is marked | 5.1, 4.0, 5.7 | 1.66, 1.62, 1.59 |
| only cached names | 4.5, 4.6, 5.7 | 1.49, 1.53, 1.63 |

**That is about 5%, which is within the noise:** two runs of one program differed by as much. The review had measured 29 to 42%, and we do not know why this is so much less.
The benchmark has one thread, so it shows nothing of contention for pending names, which is what the rule is for. That is not measured.
An entry is also shorter by each such name.

## What went wrong

Six mutants stopped being caught, since their tests wrote to uncached names, and so no longer reached the rule that they were for.
One was of V4: followers now put off a wrong master's write for a second reason, that they know of a cacher. Each test or mutant was given a case that still reaches its rule.
