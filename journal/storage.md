# Storage: a log of our own, and Pebble behind it

Every write waits for the log's `fdatasync`. The store is read only at start and for snapshots. So the aim is a
log whose sync costs one write and one `fdatasync`, and a store that keeps out of its way.

All figures: a 32-core VM, one virtual disk, ext4 with no journal, **shared with other builds and tests** (load
average 7 to 55). They are single runs unless two are given; trust the bytes more than the milliseconds.

    go test ./internal/server/storage -run '^$' -bench Tallowmere -benchtime 1x -timeout 20m -scale 1 -steady 60s

It runs five replicas' storage in one process: a bulk load, then 5,000 writes/s (7.3 MB/s saved) each. A write's wait
counts from when it was due, so it includes timer lateness and the sync ahead of it.

## As shipped, 2.1 GB in each of five replicas

| | |
|---|---|
| bulk load, all five at once | 18.4 s; the store wrote 1.26 times what was saved |
| wait for a sync, 60 s | p50 0.60 ms, p99 6.7 ms, max 26 ms, at load average 50 |
| `Load` | 1.9 s; 2.9 s with a cold page cache |
| snapshot sent and staged | 12.5 s |
| format and open a new replica (`-bench FirstStart`) | 19 ms |

The log with no store beside it had a p99 of 1.8 ms in one run and 4.4 ms in another, which shows the noise.

## The log

Overwriting a file syncs in about half the time of growing one, so segments (16 MiB) are reused, and zeroed ahead when
there is none to reuse. A new log starts in a growing file and prepares nothing until it has written 8 MiB. Renames,
removals and directory syncs happen beside the log; if they are late the current segment grows.

Zeroing doubles the bytes, and at 80,000 writes a second five replicas on one disk ran out of those: a fresh cell's first timed second had a p99 of 395 ms.
A log whose syncs average 48 KiB or more is now not zeroed ahead (`87d41b2`), and `bastion-lab peak` then found 105,668 (32-core Xeon, one run).

"A good frame after a bad one means damage" is wrong, because a power cut keeps any subset of unsynced blocks. Each
frame therefore says how much had been synced before it. Damage to the very last sync before a crash still looks like
a torn tail, and a log that lost its end without trace like one rolled back; the rejoin rule has to cover both.

## Pacing the store

Flushes and compactions pause 8 ms after each 256 KiB unless a writer is waiting. At `-scale 0.1 -steady 15s`,
alternately: p99 3.3 and 7.0 ms with the pause, 9.5 and 8.6 ms without. The maximum was 105 to 135 ms either way.
I did not find its cause.

## Value separation

One replica, the bulk load and then 2,055 MB of the steady writes, sped up; bytes written for each byte saved:

| | bulk | steady | p99 over 100 s, five replicas |
|---|---|---|---|
| no separation, default levels | 4.1 | 3.1 | not run |
| no separation, two levels, `L0CompactionThreshold` 32 | 1.8 | 2.1 | 6.4 ms |
| separation, depth 100, blob files rewritten at 40% garbage | 1.2 | 1.0 | 2.6 ms |
| **separation, depth 24, no rewriting** | 1.2 | 1.4 | see above |

I meant to ship the third. The bit-flip test then showed that Pebble v2.1.7 panics while reporting a blob file that is
missing or has a bad footer, and its source shows the same for a corrupt block met while rewriting one. I nearly
dropped separation, but it writes less, so `blob.go` steers round all three. Without rewriting, only the depth limit
reclaims space: over 6,173 MB of steady writes the live files stayed between 2.6 and 3.1 GB once past the first
gigabyte, and the ratio rose to 1.9. Compression is off because the workload's contents are taken to be incompressible.

## A failed disk under Pebble

Pebble retries a failed flush for ever and exits on a failed manifest write. My first fuse hid failed writes but refused
to create files, and the full-disk test hung: `pebble.Open` waits for a flush that retries for ever. Now Pebble is told
that everything succeeds while nothing reaches the disk (`fuse.go`), and its write stalls are replaced by our own.
With its WAL off, a Pebble that has lost the end of its manifest can open as an older state, so `OpenStore` takes the
log's base and refuses a store behind it.

## Can the tests fail?

I broke fourteen things in turn (a sync left out, a check skipped, an off-by-one in compaction). Thirteen were caught;
the other, a log with no valid frame passing for a new one, got a test of its own.
