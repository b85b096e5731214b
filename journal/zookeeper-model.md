# ZooKeeper's model in the replicated state

ZooKeeper's clients need what no adapter over Bastion's files can give: a counter for sequential names, a result for each operation
of a `multi`, the fencing of an old connection, and an event for each change. [The design](../internal/core/state/zookeeper.md) says what was built.
The options that lost were reasoned about, and not built.

## Choices

| question | options | why |
|---|---|---|
| Where do the nodes live? | A tree of their own; or **files with a few more fields**. | A second tree would need its own records, sums, audits, caps, spilling, backups and feeds. |
| How do sequential names keep C2? | Predict them; never let the mount be cached; or **invalidate only names with a replicated interest**. | With prediction, n contenders can cost n²/2 redone commands. An uncacheable mount needs every absent name checked against the mounts, every cache voided when one is made, and another way to wake watchers. The third needs no change to reads. Its price is that an ordinary client which caches a node and then hangs delays that node's writers by a cache lease. |
| How is an old connection fenced? | A field in every session; or **in lane 0's reply**. | Other sessions pay nothing. A refusal must then keep the attachment, which has a mutant. |
| Does a run share a revision? | One draft for all; or **one for each multi**. | Programs compare zxids. So a run may stop early, where C2 would have redone it whole. |
| Where are events kept? | In the feeds' record; or **in a second of the same kind**. | The first merges a revision's changes, and a few writes of 1 MiB would empty it. |
| What is a reply's zxid? | The cell's revision; or **the last that changed a ZooKeeper node**. | A reply waits for the events up to its zxid, and ordinary writes must not make it wait. |
| How does an import write? | A private opcode on ZooKeeper's port; or **an ordinary operation**. | The command then has the client's retries, TLS and addresses, and the port stays ZooKeeper's protocol and no more. |

## Costs

`BenchmarkZooKeeperWrites` applies changes to a million nodes. These are for each operation, on two cores of a machine that was fully loaded, with no prefetching.

| | time | allocations |
|---|---|---|
| a `setData` of 1 KiB | 5.4 µs | 9 |
| one of a run of 32 | 3.5 µs | 5 |
| a sequential `create` | 9.0 µs | 18 |
| one of a `multi` of 5,000 | 8.0 µs | 12 |

So the largest `multi` holds a replica's loop for about 40 ms, which is five times the largest ordinary change. Nearly half of a `create` is the child index.
Six could at first be in flight, and so be applied in one step, which would outlast the election timeout. Now such an entry waits until none is.
A replica that is catching up can still meet 32 in one step.

A cell with no mount stores nothing more, and its items are no larger. The unpacked copy of a node, which each write makes, grew from 112 bytes to 128.
The first version raised the weight of a lane from 208 bytes to 256, for the larger `Reply`. The main job then no longer fitted its advised replicas,
and it was undone once lanes kept plain replies inline.

## Beside a hostile tenant

`lab/hostile` floods the port with writes and reads of 1 MiB, and with the largest `multi`. This is the part of its throughput that the bystander kept, in two
runs of `BenchmarkBystander`. The cell, the tenant and the bystander shared two cores of a loaded machine, so only the comparison with the ordinary floods means anything.

| flood | writes | reads |
|---|---|---|
| ZooKeeper's large writes; ordinary ones | 0.26; 0.003 | 0.12; 0.004 |
| its largest multis; ordinary deep changes | 0.07; 0.02 | 0.03; 0.01 |
| its large reads; ordinary ones | 0.18; 0.09 | 0.06; 0.05 |

With these floods added to all the others, the bystander's test passed once and failed twice on those two cores, where a call took over 12 s. Without them its slowest
calls there took 8 and 10 s, and a third run failed with a refused write. On six cores, with them, it passed, and the slowest took 0.4 s. The floods alone cost it 0.4 to 0.7 s on two.
A profile of the multis showed no single large cost. One gap is known, and not mended: reading ZooKeeper's port is not held to a `fair.DutyCycle`.

## The comparison

`TestSameAnswersAsZooKeeper` sends the same pipelined packets from three sessions to Debian's ZooKeeper 3.8.0 and to Bastion, with closes, moves and every kind of watch.
It compares every reply and event in order, with zxids and sessions numbered by first sight. Its first run found three differences.

- **Ours.** A recursive watch named nodes that ZooKeeper's ACLs hide. Debian's build withholds those events. Events now carry the node's and the parent's ACL.
- A `create2` within a `multi` has no Stat on that ZooKeeper. Bastion gives one, and the test avoids the case.
- Its `checkWatches` also counts other sessions' watches. Bastion's does not, and the test uses only `removeWatches`.

After that, 150 rounds and 59,232 replies and events had no difference. Reaping depends on time, and is not compared.
