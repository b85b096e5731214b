# Revocation is invalidation

## The problem

A revocation must reach caches before it is acknowledged. For a node's own ACL that is a write like any other: both of its
answers get new versions. But one list can guard 100,000 cached files, and changes to it can be pipelined.

## Options

These were weighed on paper; only the last was built.

| | against it |
|---|---|
| invalidate every name that the list guards | an index from lists to nodes, and 100,000 rounds and names in one log entry |
| make every cached answer depend on the list's own name | a grant, too, waits for every reader |
| let caches run out | no promise at all: a lease is renewed |
| **one made-up name for each principal that is dropped** | that principal revalidates all that it caches, not only what the list guards |

The made-up name, a *loss*, comes out of the same diff as all other names ([cores](cores.md)). So C2, C3, C5, C7 and F1 hold
for it with no new code, and so does the hard case: a change that dropped nobody when it was accepted, but does once an
earlier one is applied, is put off like a `put` that has become a create (`acl_revoke_pipelined`).

The first design had one loss for each principal, whatever the list. Then nothing of that principal's could be cached, and
its watches of unrelated files would have stood still, for as long as one of its dead sessions held the round open. A loss
now names the list too, and only what that list guards is uncacheable.

## Smaller choices

- **Absence is no secret.** If it needed the right to read the nearest directory, deleting a directory would be a revocation
  over an unbounded set of names, and a watcher with a right to one file would be refused, not told, when it was deleted.
- **A session that may not read a name is not among its cachers.** Anybody can take an interest in an absent name, and a
  revoked client keeps its old ones. Without this it would learn when the file changed, and could hold each write for a lease.
- **A new cell is shut.** Names are inherited at creation, so a cell that began open would leave its first files open for good.
- **A holder keeps its lock; a waiter is judged when its turn comes.** Searching the queues at each revocation would cost in
  proportion to the locks. That opened a path on which an ending session's own waiter is turned away under it
  (`TestSessionEndsThoughItsClaimIsTurnedAway`).
- **The token is a hash of the client's secret and its principal**, made by the proxy. KeepAlives and acknowledgements stay
  eight bytes, and the master checks nothing. With a stolen secret, finding another that gives the same token under one's own
  name takes about 2^64 hashes, and is good for that one session.
- **The last writer pays for a file.** If the creator did, others could fill its quota, and be refused for a limit not theirs.
- **A refusal for rate goes through the log.** We first meant the master simply to say no. But a copy of the change may be
  in a hung proxy, and take effect after its client was told that it had failed (`quota_rate`).

## What it costs

`go test ./internal/core/state -bench PermitRead`, on a Xeon shared with other work, three runs each:

| principals in the list | a read's check |
|---|---|
| 10 | 40 to 46 ns |
| 20,000, taking turns | 116 to 120 ns |

It allocates nothing. A node gained two pointers, to its ACL and to its writer's account, and still fits the 96 bytes that it
was allocated before (`TestAccessCostsLittle`). Principals' usage and the parsed lists follow from the records, and are not saved.

## Evidence

`bastion-lab sim --seeds 300001-320000` found no violation, on the first run. A list emptied a cache in 2,803 of those seeds,
a revocation ended a watch in 2,550, and turned a waiter away in 771. Scripts catch all 19 mutants of A1 to Q2. In 1,500
seeds the simulator catches 16. It misses the pipelined case above, which is rare, and two that give no wrong answer:
telling a revoked session of changes, and admitting an interest too many.
