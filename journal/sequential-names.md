# Sequential names, an atomic add, and times

Fifty clients needed 34,000 tries for 1,000 ids, and a queue on such ids took seven times as long as kazoo's. A node could not say who wrote it, or when.

## A name that the master need not predict

C2 has the master invalidate a name before it proposes the change, but a sequential name is known only at apply. Only the last option was built.

| option | why not |
|---|---|
| A counter in the directory, and a redo when the guess is wrong | All contenders guess alike: about n²/2 commands, by calculation. |
| The master counts its pending creates | The scheduler reorders changes, and some fail, so a wrong guess spoils all those behind it. |
| The master chooses the name | A lower name could appear after a higher one, which breaks every recipe that goes by order. |
| **The name ends with the revision, and is one in which nobody has an interest** | |

An absence is cached only under a committed interest (C1), and interests are replicated, so such a name is in no cache. If the plain name is taken or
has an interest, the state appends a tag that only the writer's session could guess. A redo would not do there: in a busy cell it meets another
revision, so one reader who cached a run of absences could starve the writers. The redo remains as the backstop.

The price is that names are long and not consecutive, and that names imported from a cell with higher revisions sort after new ones.

We modelled the rule only after building it (`cache.pml`, `SEQUENTIAL=1`). No cache is ever stale, and the control that looks at the interests when the change is
proposed fails. The model did refute an invariant that we had assumed, that a parked watch never has news. A watcher with no interest yet, parked behind another write
to the very name, heard of the sequential file only when that write ended. [The review](runs/review-of-trees.md) has the master wake it.

A lane remembers the results, so a repeat gets the same. They are weighed as session memory, and a principal that has none left is refused changes with more than one.

## The recipes

1,000 puts of 100 bytes by 20 Python producers (`tests/bench_queue.py`), on three replicas. Servers and producers shared **two cores**. Nine alternating rounds; median and range.

| each producer is a | Bastion, s | kazoo on ZooKeeper, s | ratio |
|---|---|---|---|
| process | 0.91 (0.78 to 1.60) | 1.02 (0.76 to 2.52) | 0.97 (0.63 to 1.45) |
| thread | 0.81 (0.70 to 1.04) | 1.03 (0.87 to 1.34) | 0.78 (0.59 to 0.99) |

**The aim was 0.5, and it is missed.** On a saturated machine the ratios were 0.66 to 1.46. ZooKeeper gains as its JVM warms up. A lone Python producer spent 0.7 ms of CPU
on a put, on that saturated machine, so the client looks like the limit. Its profile is flat, but for encoding each change four times. More cores were not tried.

- A queue's claim is an ephemeral file beside the item, and not the item's lock, since a freed lock wakes no watcher of the directory.
- A semaphore's waiters queue for a lock, and only its holder watches. To go by position among sequential files would wake all of them at each release.
- A barrier on an add would be shorter, but a party that died and came back would count twice.

## Times and the writer

Two times of 48 bits follow an item's header, only in nodes that have them. The writer was there already, as the principal that pays. But a write over a quota or the cap
leaves a file with its old payer, and would have been put down to that one. Such a node has an author too.

`BenchmarkStart` with two million files on two cores, three runs each, beside other work:

| | live heap, MiB | store, MiB | load, s |
|---|---|---|---|
| without times | 355 | 1,159 | 1.94 to 2.71 |
| with | 365 | 1,181 | 1.93 to 2.03 |

We guessed that footprints had room for the times. Nodes with every extra then held 5% more than theirs, so a new node is charged 16 bytes more.
An older node that is overwritten is not, nor is an author's name, since a full cell must still take overwrites.

## Export and import

An export ends with a line that says so, since a pipe can cut it at any line. An import checks all of it, and of what is there, before it writes. It refuses to replace
anything by default, and skips what is right already, which is how it resumes. It restores ACLs by default, in the same transaction as the contents, or a secret would be
readable for a moment. Both hold the whole subtree in memory. Times and writers are not exported: they would be the importer's word.

An independent review found the order of imported queues worth mending, since any cell whose master is older has lower revisions. An import now refuses a file whose name ends with a number
above the cell's revision and no higher than the export's. A handover skips to the time of day, which is enough unless the source was restored more often or ran ahead of its clock.
`--rename-sequential` puts twenty zeros before each number. That depends on nothing in the target, so an import still resumes, and it keeps the order through any number of cells.
Not built: a skip on demand cannot cross incarnations, and would let any writer push old gaps out of the history (R2); numbering by rank makes two exports collide in one directory.
