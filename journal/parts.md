# Large types in parts, and a layout that shows the design

## The problem

Small files hid large types. `Master` had 131 methods, `State` 144 and `consensus.Node` 160, and any of them could touch any field.
A write made 34 stops in 16 files, and 18 of those went back to a file that it had left. `internal/` was 41 folders in a row, so nothing
told a pure core from a helper of 19 lines. Many names were our own coinages. The next work was to replace the master's invalidation, and we
could not say what that would touch.

## What we did

**The layout** groups packages by what they do: `core`, `net`, `server`, `ops`, `front` and `test`. One test keeps everything under `core` pure, and
another keeps imports between the groups pointing one way. Five small packages were folded into their users or each other.

**Each large type became parts that own their data** and hold no pointer back to the whole. A part returns what is ready, and does not call onward.
[architecture](../internal/core/README.md#inside-the-cores) lists them.

| type | methods before | after | its largest part |
|---|---|---|---|
| `master.Master` | 131 | 40 | `invalidator`, 33 |
| `state.State` | 144 | 46 | the locks, 29 |
| `consensus.Node` | 160 | 53 | `leader`, 23 |
| `node.Node` | 71 | 53 | |
| `session.Session` | 98 | 44 | `reader`, 26 |
| `relay.Relay` | 71 | 46 | |
| `replica.Replica` | 58 | 42 | |
| `bastion.Client` | 53 | 42 | `driver`, 11 |
| the simulator's `world` | 175 | 48 | 24 |

## How we knew that nothing changed

The simulator is deterministic, so a core that behaves the same gives the same trace. We compared traces or their hashes before and after each
split: 400 seeds for the master, 240 for consensus, 60 for the state, 44 for the relay and 40 for the session. All were the same. Every mutant
that patches a moved line was carried over, and is still caught. The recorded meanings of the cell's versions did not change.

The main job was no slower. These are three runs of each, alternately, on a 32-core AMD EPYC virtual machine that ran nothing else (`bin/bastion-lab run lab/workloads/tallowmere.yaml`):

| | before, `a02c09d` | after, `587cad9` |
|---|---|---|
| worst second, ms | 132, 324, 259 | 123, 153, 154 |
| the second of the kill, ms | 82, 79, 91 | 87, 82, 94 |
| steady p99, ms | 20, 25, 33 | 18, 16, 17 |
| servers' CPU, s | 574, 529, 542 | 528, 536, 514 |

The names in the schema changed afterwards. Their numbers and types did not, and the names that JSON shows are kept as aliases.

## What we considered and did not build

- **Reads left on `Master`.** It would have passed 50 methods again. So `reader` is a part, and calls sideways into the batcher, admission and the invalidator.
- **Stepping raft in a part of its own.** Any step can change the role, so it would need callbacks, or would reorder messages. Only `consensus.Node` steps raft.
- **Separate types for a client's watches and its revalidations.** They would have owned little but pointers to each other.
- **A thin front on a large type.** It lowers the count, and helps no reader.

## What is still tangled

- A session's interests, claims and charges are fields of `state.Session`, and several parts of the state write them.
- The parts of `consensus` share one output buffer, and point to the parts below them.
- The simulator's `replica` (67 methods) and `client` (61), and torture's `injector` (59), are not split. The simulator's new types point at the world that they act on.
- A write still leaves `master/change.go` and comes back to it at each stage. That is the design: the file is the one place that has the order.
