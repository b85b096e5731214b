# Leads that had no test

Reviews had noted each of these, from reading or from one sighting. Each was then tried.

| lead | outcome |
|---|---|
| A replica crashes before its doubt is synced. | No bug of its own: see below. |
| Out-of-date lists support a copy of a member at its old address. | [Fixed](../bugs/empty-replica-cannot-move.md), for a member that still runs. |
| A key and its certificate are renamed separately. | [Fixed](../bugs/interrupted-renewal-leaves-no-usable-key.md). |
| From incarnation 32, numbers in JSON pass 2^53. | [Fixed](../bugs/json-numbers-are-rounded.md). |
| After a restart or a snapshot, claims in their lock-delay are charged to nobody. | [Fixed](../bugs/delayed-claims-lose-their-principal.md) from cell version 3. For earlier versions, see the README. |
| Footprints leave out the records of locks. | [Fixed](../bugs/records-of-locks-outgrow-the-cap.md) from cell version 3. For what remains, see the README. |
| Reading and forgetting new names escapes a quota of writes. | No bug: see below. |
| Answers of up to 4 KiB are never shed. | [Fixed](../bugs/small-answers-fill-a-link.md). |
| Clients stay with the proxy of a replica whose system calls crawl. | Not shown. With 2 to 60 ms added to each reading of its clock, 12 writers on that proxy waited for 2.6 s at most, in 12 trials. |
| Over HTTP/1.0, middleware can remove the length of a fenced body of over 8 MiB. | [Fixed](../bugs/overtaken-response-to-head-or-http-1-0-arrived-whole.md). |
| A command that sent nothing says that its change may take effect. | [Fixed](../bugs/command-in-doubt-though-it-sent-nothing.md). |
| One tenant's flood of narrow links keeps others waiting. | [Open](../bugs/flood-fills-a-narrow-link.md): a fix was made, and undone. See the README. |
| A backup whose source fails exits 2. | [Fixed](../bugs/broken-backup-blames-the-input.md). |
| A handle fails with `ErrPermission`, and not `ErrGone`. | Real, and open: see below, and the README. |

## A crash before a doubt is synced

All that a replica does about a doubt is to refuse, so nobody relies on one that is not yet on its disk. A crash before the sync leaves the cell
just as a crash before the other replica's digest arrived would have, and no order of writes can close that.

Usually the doubt comes straight back. The store is flushed long after an entry is applied, so the restart replays the audit, and the other replicas
repeat their digests of every recent audit that differed. `TestDoubtThatACrashForgetsComesBackWithTheReplay` shows that.
If the store was already durable past the audit, then by reading the code the fault is found when the audits next come round to it. That is the README's open bug of a wrong state that is served until an audit reaches it.

## Reads of new names, and a quota of writes

It is so. In the master's scripted cell, a principal with a quota of one write a second read 1,000 new names at one instant, and the log took their interests.
But `writes` counts [changes and lock requests](../../docs/security.md#acls), and no quota is promised for reads. To count them would stop the caches of an honest
fleet from filling. What P11 needs is bounded by [other limits](../../docs/limits.md): the interests that a principal holds by its share of session memory, and
the rate at which they are logged by the disks' allowance, past half of which it is 1 MiB of names a second.

## A handle, and a new node that the caller may not use

It is so. A file was deleted and made again with an ACL that shut out the holder of a handle, whose `Read` and `Write` then failed with `ErrPermission`.
That answer is true, and the handle reaches nothing of the new node. The cell tells a node's instance only to those who may read or write it, and [tests the ACL before any guard](../../docs/security.md#acls).
`ErrGone` would tell a principal with no right to a node whether it had been replaced.

## A holder that crashes under a low `ulimit -v`

It is no bug of Bastion's. Between 0.8 and 1.8 GB the Go runtime sometimes cannot reserve its heap, and the program dies. In one trial at each of nine limits, that happened to `bastion lock` of `a02c09d`
and of `847fe015` alike, and at 1.2 and 1.3 GB even to `bastion ls`. A holder that dies keeps its lock for its lease and lock-delay, as P6 says that it must.

## A chunked `PUT` with a wrong `Content-Length`

Over HTTP/1.1 it is applied, with the whole of its body. That is no bug: RFC 9112 has chunks override the length, and nothing that was sent is lost. The documentation had seemed to promise a refusal, and now says this.

## `bastion lock -w` exits 1 and leaves the file that it made

It does, if the name is busy and yet has no file: its node was deleted while locked, or the cell has just been restored. That is no bug. The command promises to create PATH if need be and to work as flock(1),
which creates its file before it asks for the lock and never removes it. Exit 1 says that the lock was busy and the job did not run, and both are true.

The alternatives are worse. Only a node has a queue, so a waiter without one would have to poll, and would lose its turn. To delete the file afterwards could take it from another waiter, or from a holder that has come to use it.
`bastion lock -n` joins no queue, and creates nothing if it is refused.
