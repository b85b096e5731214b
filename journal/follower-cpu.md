# What every replica pays for a change

## The problem

After the history and the smaller heaps, the main job's replicas took [19% more CPU](runs/after-the-stages.md), and no run said why.

`BenchmarkFollower` has all of a follower but its log, consensus and sockets, and gives the whole process's CPU:

    go test ./internal/server/replica -run '^$' -bench Follower -benchtime 1x -job region -scale 0.15 -steady 10s

**Every figure here is from three cores of a machine with a load average of 30 to 160.** Builds that are compared ran at the same time.

## The causes

By `perf`, in a follower of a packed cell of three, with the main job's small files, its 5,200 changes a second and 52,000 sessions. It took 0.6 of a core, or 115 µs for each change.

| | share |
|---|---|
| decoding and applying | 20% |
| the history: reads of old contents, and the rest | 12%, 6% |
| flushes and compactions, with their writes | 14% |
| Go's monitor and scheduler | 12% |
| encoding Saves, and the memtable | 8% |
| peers' messages; the log | 8%; 4% |
| the check of the store | 4% |
| the collector | 3% |

So the history alone is about as large as the rise. The smaller heaps can explain little, since all collecting is 3%. The new threads were not separated.

## What changed

| change | why | gain by itself |
|---|---|---|
| A busy cell saves once a second, or each 16 MiB of its log. It was ten times a second. | Popular records are saved less often, and sorted ones enter the memtable close together. Steps of a Save are a quarter as long, so that no pause grows. | In the main job, a Save's encoding and storing fell from 7.9 to 5.6 µs a change. |
| The history reads a Save's old contents in key order. | Neighbours share filters, indexes and blocks. With Saves of 100 ms [that had not helped](history-and-undo.md). | With the rows above and below, reads fell from 14 to 7.5 µs a change. |
| **The block cache keeps its room.** | Pebble takes its memtables out of the cache, those that are being flushed or that a View keeps too. With a third one there was no cache, and each read loaded filters of hundreds of KiB. A history that fell behind kept more of them, and so fell further behind. | With the rows above, a read by key just after `region`'s burst took 72 µs, not 164. Both include the background's work. |
| A value that is read by key bypasses that cache. | To allocate, insert and evict its block took longer than to read it. | The history's reads in the burst: 3.7 µs a change, not 6.2. |
| A fetch reads its files on one iterator. | With an iterator for each key, the row above gained a master nothing. | about a tenth, which is within the noise |
| Contents go to blob files from 257 bytes, not 512. | Their keys then fit the cache. | not separated |
| Compactions copy values at a depth of 72 files, and of 24 only if a third of them are old. | A bulk load has no old values to be rid of. | With the first three rows and the one above, a load of `region` at 0.2 wrote 1,758 MB, not 2,104. |
| Saves and trims use their memory again, and a trim stops judging a file once it knows. | In a master's burst they were over two fifths of all garbage. | A load allocates 6.0 KB a file, not 6.6. |

## All together

Each row is one pair, with `dd304136` first. These are all the pairs that had the block cache's mend and the reads past it, but for the one under "What did not work".

| | µs of CPU for each change | resident at the end, MiB | a read by key afterwards, µs |
|---|---|---|---|
| the main job, 60 s | 80; **62** | 768; 680 | |
| with 0.6 of its files, 45 s | 74; **58** | 742; 665 | |
| `region`'s burst on 0.15 of its files, 10 s | 31; **22** | 1,515; 1,241 | 183; **29** |

Over the whole of the second pair the newer build held about 20 MiB more, and then its cache was 8 MiB larger than it is now. In the third the older build's history fell behind, so it did less.

With `-history=false` the main job took 56 µs, against 67 beside it. So **the history costs about 11 µs a change**, or 21 s in a run at five replicas. That is 3.4% of the 626 s that `1c4515cb`'s servers take, and 5.3% of the target.

A real follower at 0.6 of that rate, with the first of these changes, gave 5% to the history, 3% to Saves and 5% to flushes and compactions. The log's sync took 14%, and the scheduler and monitor 22%.
No whole cell was timed with only these changes.

## The roofline

A write of the main job has 1.7 KB. It is copied from the socket, to the log, the state, the feeds' record, the store's batch, the memtable and a blob file, and its old contents are read and written.
Nine copies and five checksums of cold memory are about 4 µs. Its 14 cold lines are 1 more, and a read of the store for every third write is 1. **So the floor is about 6 µs, and we are at ten times that.**

Half of what is left is paid for each entry. With ten changes in one, the applier starts cold and takes 22 µs a change, against 8 in the burst, and to wake it takes 8 more.
When the benchmark applied ten entries every 20 ms it saved 10 µs of 60. So a follower that is not polled should wait for its tick.

## What did not work

| tried | result |
|---|---|
| Old contents looked for in the flushed tables first | About a quarter off a read in any order, and nothing once reads were sorted. |
| Blocks of 4 or 8 KiB | Reads were no quicker, and at 4 KiB a scan took half as long again. |
| Tables that end at each kind of record; compaction from 12 flushes | No gain above the noise. They are in git as "storage: tables that end at each kind of record, and a deeper top level". |
| Pauses of compactions that halve at each 4 flushes, not 12 | More was written, and reads were no quicker. |
| One allocation for all of an entry's commands | 0.2 µs a command, for 120 lines. It is "pb: decode an entry's commands and interests into one allocation". |
| A cache with room for 16 memtables, of which we reserved the rest | Pebble divides a large cache by four times the threads, into parts that are too small for a filter. |
| Counting only the memtables that Pebble reports | **Our mistake.** A Save that is late is too large for a memtable, and is kept as it is. A burst of 100 s on cores that were full found the cache empty again: 31 µs a change, against the old build's 30. Runs of 10 s had not. Once mended, one of 60 s took 27. |

Not built:

- **No reads of old contents.** New contents in the history would spare only the later writes to a file, and most reads are for a first one. To read only what a trim has kept would need a View of minutes.
- **Fewer replicas that keep old contents.** Three of five would save two fifths, and each query would need a peer.
- **An index from a path to its place in a blob file.** A read would be one system call of 2 µs. It takes 12 bytes a file, and a scan of each new table.

## What is left

- If the history falls behind, its Views keep the memtables of up to 20 s of writes. On full cores a burst of a minute so took 400 to 700 MiB more, as it did before.
- In such a burst compactions fall behind too. The store grew to four times its live size, with either build, and a read by key then took 90 µs.
- `history --follow` trails a busy cell by up to a second. Other queries ask for a Save at once.
