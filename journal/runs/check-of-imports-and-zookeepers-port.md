# An independent check of staged imports and of ZooKeeper's port

The tester wrote none of that code. The real programs ran on three cores of a crowded machine.
Most cells had three replicas and two proxies, of which one was of `1c4515cb`.

## Imports

| what was tried | how much | result |
|---|---|---|
| One to three rival runs to each path, killed, paused, interrupted or aborted, while servers were killed and paused. Five clients used cached reads, listings, locks, HTTP, `ReadTree`, mirrors, watches and feeds, and two served the queue. | 98 imports of 2,000 files, 256,000 answers, 3,800 items, 41 faults | Nobody saw a part, or an absence after a presence. No item was served twice. |
| The same with `1c4515cb`, as a control | one import | The checker failed it at once. |
| From a real ZooKeeper, each with a rival that was killed or paused, beside `exists`, counts, `multiRead`, writes and six kinds of watch at both proxies | 30 imports of 3,000 nodes, 73,000 answers, 22 faults at the master | The same. Each watch fired or lost its connection before any reply showed the tree. |
| A tenant's unfinished import, beside quotas, another tenant, a lost right, a backup and a restore | by hand | It stayed hidden and charged, and its owner could still remove it. |
| A cell at version 7, the released command, and the released proxy | by hand | Each refuses what it cannot do, and changes nothing. The changelog now says that a large import needs a new proxy too. |

Every watcher and feed was told within 1.2 s. One that is below the import's root often takes about a second.
gRPC and DNS were not tried.

### What was found

1. **A loop of small imports starved every large reading above them,** even an administrator's. Each publication was `MISSED`, and `ReadTree` began again.
   Now a reading that has begun again once takes its scan back through the new subtree alone. That also serves a directory that an ACL opens.
2. **A feed below the root could go on without the imported nodes.** The master holds a quiet feed for a second, and vouches for it past the floor of the record.
   If the record rolled over in that second, another publication dropped the memory of the first. It was found by reading, and shown by a test of the state.
   Such a feed now gets `MISSED`, and so does any other that is as old.
3. **`import --abort` could say that it had removed an import that had been published,** between its listing and its first step.

Seconds for one reading of 100,000 files, beside imports of 150 files:

| reader | imports a second | before | after |
|---|---|---|---|
| `ls -R` | none | 0.5 | 0.5 |
| `ls -R` | about 40 | until they stopped, at 16 | 1.2 to 3.3 |
| Python | 2 | not timed | 1.9 |
| Python | about 40 | not timed | until they stopped |

The last has an import in each of its round trips, which `KNOWN_ISSUES.md` has. The gateway's scans, and clients of `1c4515cb`, still begin again at each one.

| other cure, not built | why not |
|---|---|
| Record each node of a small publication | A loop of larger ones would starve readers as before. |
| Have the master turn the scan back to the new root | It needs no change of clients, but imports that sort early would undo all progress. |

## ZooKeeper's port

| what was tried | how much | result |
|---|---|---|
| Random writes, `setACL` and `auth` against named, persistent and recursive watches, with pipelines of pings that end in a close. A model gave each connection's events, and when it must be closed. | 28,000 comparisons, 1,600 closings, 17 killed masters | No difference, and no needless closing. |
| The same at a proxy of `1c4515cb` under a new master, without pings, and at ZooKeeper 3.8.0 | 10,000 and 34,000 | Both differ from the model, so it can fail. The proxy sent no false event before a closing. |
| 100 and 3,000 watches that the cell's ACLs had made blind, with reads and 102 moves between servers | 154 events | None was false or lost. With 3,000, 91 of 134 new watches were refused. |
| 80 clients with 4 MB of held writes each and 10 idle ones, at a proxy with 512 MiB, with timeouts of 4 and 10 s | 40 s, 686 reconnections | No session ended, and no idle client was disconnected. |

A client with 2,000 held writes and a timeout of 10 s gets no pong, and is hung up on after 8 s. It keeps its session. `1c4515cb` kept it connected, by pongs out of turn.
ZooKeeper, with its syncs held, gave it no pong either, hung up after 14 s, and **expired** its session. So the cost is no more than ZooKeeper's.

## The tests that had been changed

| test | judgement |
|---|---|
| The simulator's excuse for a disconnection | It has to be wider, since no pong comes unasked, and it now checks that the session survives. But it excused a client that was unread for however short a time. Now that must be a quarter of the timeout. A server that hangs up at once on such a client failed 2 of 400 seeds, and now fails 45. The real one fails none. |
| Its ledger of leases | It is stricter: an early expiry fails too. |
| `TestSameAnswersAsZooKeeper` | It leaves out only where Bastion differs on purpose, and has as many rounds of each kind as it had in all. |
| `TestRandomZooKeeperWrites` | It passed over any event of a change of rights. Now each needs a `setACL` of its node. |
| The frozen client's known issue | It shows the same bug, for twice as long. |
