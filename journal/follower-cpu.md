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

So the history explains the rise by itself. The smaller heaps cannot explain much, since all collecting is 3%.
