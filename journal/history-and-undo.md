# History and undo

## The problem

A trial as a new user found no answer to "who deleted this file, and what was in it?", and no way to undo a bad push.
The record had to cost the main job under 5% of its CPU: about 14 µs for each change at each of five replicas. A region makes ten times as many changes.

## Options

None but the chosen one of each pair was built, so the others' costs are estimates.

| question | option | cost | |
|---|---|---|---|
| Who records? | A subscriber to the feeds | They have no deleter, lock or old contents. It would be one more process to keep alive, on the master's path. | |
| | The replicated state | Every snapshot, sum, audit and backup would carry it, and trimming would need the log. | |
| | Each replica, from its own Saves | Holes must be filled from peers. The events are confirmed by a majority for nothing, since Saves are (V4). | chosen |
| What is kept? | The new contents (redo) | No reads. But the usual victim of a bad push was written long before the history began, so it needs a whole base copy, carried forward through each trim. | |
| | The old contents (undo) | One read of the store for each overwrite of a file that is not in memory. To trim is to delete, and an old node's numbers prove when it was current. | chosen |
| Where? | Pebble, by path and by revision | Two keys and two deletions for each event, and their compactions. A purge would not know when the bytes had gone. | |
| | Files of blocks, with Pebble's Bloom filter | One sequential write. A search reads only the blocks that may match. | chosen |
| A purge | In the cell's record | It changes the state's format, and grows for ever. | |
| | As an event | A replica that missed it has a hole, and gives no contents from before a hole. So it needs no rule of its own. | chosen |
| Past rights | The chain of ACLs with each event | Work on the applier for each change, and still no past members of a list. | |
| | From the history itself | A list's old members are in the event that replaced them. It costs only the reader, and a gap can only deny. | chosen |

The roofline is one copy of the old contents into the page cache, about 2 µs for the main job's 1.4 KB, and the reads of the store.

## What was measured

All on three cores of a machine that others kept at a load of 60 to 90, so the times are high.

At the main job's 5,000 writes a second, a profile gave the applier under 1 µs for each event, and the recorder 18 µs. Of those, 12 were reads of the store.
Reading in key order did not help: 13 µs. It is in git as "history: read old contents in the order of the store".

A full history must trim as fast as it grows. `BenchmarkAFullHistory` gives the CPU for each event, without the reads of the store. Each row is one run.

| | µs |
|---|---|
| max-min shares, down to the file | 27.5 |
| among many children, only those far below the one with the median byte are quiet | 20.3 |
| and a few kept contents are read singly, and trims are summarized in one pass | 18.4 |
| in place of the median: one of many children that outgrows its share is held to an eighth of it | 15.8 |

With plain max-min, the long tail of a busy subtree hovered at its shares. It filled the protected half, and was copied at every sweep.
The median did little, since under a Zipf law it is a hot directory.

`tallowmere` at scale 0.08, alternating with a build that records nothing. The machine's noise is larger than any cost, so this shows only that there is no gross one.

| | without | with |
|---|---|---|
| servers' CPU, s | 137, 134, 129 | 138, 128, 112 |
| worst second, ms | 241, 749, 215 | 106, 1,131, 382 |

By the profile, the main job would pay 18 µs for each of 5,000 writes at five replicas: 34 s in a run of 75, or 6% of 550 s, if its machine were as slow as this one.
So the 5% has not been shown to hold. On 32 cores, `region` at 0.25 took 18% more of the replicas' CPU with the history and other changes together, and those runs do not say which was the cause.
The reads of the store are the place to look: each decodes two blocks of 16 KiB for one value. They have [since been cut](follower-cpu.md) to a third.

Through a proxy, with three replicas on those cores, one run each. The times include the command's start and its session.

| | small: one file | large |
|---|---|---|
| `history` of one file | 43 ms | 38 to 47 ms, among 830,000 events |
| `history -R --json` | | 625,000 lines in 5.3 s |
| `get --at` | 48 ms | 50 ms; 440 ms for the hottest file, before it stopped at the first event |
| `revert` | 58 ms | 100,000 deleted files: 2.3 s to preview, 7.5 s in all |
| `history purge` | 49 ms | 2.8 s, for the hottest directory |

JSON lines first came at 47,000 a second, slower than a region makes them. The pattern that quotes large numbers now runs only on lines that have one.

## Wrong guesses

- The history's files first counted against the cell's cap, as any other files on the disk do. A test of a full cell saw the cap fall. They now count as free, and give way.
- A Save that found the queue full first became a hole. But a hole concerns every path, so a flood in one subtree could have stopped every revert. Now it is thinned by the same shares, and only a disk that hangs leaves a hole.
- The first purge rewrote a record in place, and the next record's contents were then read at the wrong offset: from the secret. The first test of a purge found that.
- A purge that was slow to commit was proposed again, and logged twice. The tests found that on a starved machine. A master now takes each act once.

## Not done

- An act of an administrator is logged after it is done, by the replica that did it. If that dies in between, the act is only in its own log.
- Replicas trim by themselves, so two may show different gaps for a busy path.
