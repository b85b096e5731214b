# What else holds up the log's syncs

## The problem

A review of `1c4515cb` recorded every slow sync in `region` at 0.25. Of 111 that took over 12 ms, 85 overlapped the deletion of a table. A restart read 170 MB at once, and the
other replicas' syncs took up to 72 ms. One sync took 86 ms while the kernel wrote back 115 MB. And twice no change completed for about 240 ms, with no recorder running.

All figures here are from a 32-core virtual machine with one disk, ext4 with `discard` and no journal, **shared with eight others' builds and tests** at a load average of 20 to 110.
So each cause was provoked alone, beside a log that syncs every millisecond. A figure is the slowest sync in ms: the median of three or five tries, with the worst in brackets, for each run.

    go test ./internal/server/storage -run '^$' -bench 'Removal|Restart$|Backup' -benchtime 5x

## Removals

| five replicas at once each remove | at once | in steps of 2 MiB |
|---|---|---|
| a table of 128 MiB | 62 (72); 56 (73); 66 (69) | 3.5 (8.8); 6.9 (7.9); 11 (14) |
| eight segments of 16 MiB | 18 (19); 19 (30); 21 (23) | 7.0 (17); 6.8 (10) |

A removal takes four times as long. The review's prototype covered only Pebble's files. The log's recycler removed segments with no pause, and so did the removal of a store that a snapshot has replaced.
So the steps are in the file system that the whole directory uses (`storage/remove.go`).

[We had turned this down](stalls.md), because it would ruin hard links. A file is now opened, loses its name, and is cut only if

- it has no other name;
- Linux grants a write lease on it, which it does only if nobody else has the file open or mapped. That covers our own checks and snapshots, and `cp` or `tar`;
- its folder has been synced. Otherwise a power cut could bring back the oldest segment without its end, and a start would take that for damage. The prototype lacked this and the lease.

In any other case, and outside Linux, the file is freed at once as before. Snapshots of a file system or a volume copy on write, and are not harmed.
One gap is left: a program that has looked up the name, and is then kept from running until the first cut, opens a shorter file. A moment later it would have found no file.

| the pace | |
|---|---|
| A fixed pause, as in the prototype | It bounds removals to 200 MiB a second even where they cost nothing, and a flood of overwrites can free more. |
| A queue of nameless files, and a goroutine | The files' room is then neither ours nor free, so the cap and every wait for room would have to know of it. Not built. |
| **The caller pauses for four times as long as the step took** | All callers are in the background. It has no state, and the room is free when the call returns. There is no pause while a write waits for room. |

Pebble's own pacing of whole files stays, since a file system with a journal discards later, where a step cannot feel it. We did not measure one.

## A restart

The log has 200 MiB and nine spares. Each row adds to the one before.

| | slowest sync | time to open, s |
|---|---|---|
| before | 32 (40); 22 (33); 33 (38) | 0.55; 0.51; 1.03 |
| of the spares, only the first is evicted | 15 (25); 13 (34); 15 (49) | 0.52; 0.59; 1.03 |
| what is evicted is read back 256 KiB at a time | 8.5 (15); 9.7 (18); 14 (49) | 0.49; 0.49; 0.87 |
| the two segments that [a renewal](no-journal.md) copies are written back as they are made | 6.5 (8.1); 8.0 (11); 13 (15) | 0.59; 0.54; 0.76 |

The prototype had only the third row, and answered up to a second later. But the later spares never needed evicting: one is opened only when the segment before it has a durable frame.
**A wrong turn:** our first runs showed no gain from that, and starts that were 0.5 s slower. The benchmark's directory was at cell version 1, where every segment is evicted.

A start after a reboot still reads the store on all cores. That is left, since speed matters more there, and the other replicas should not be on that disk.

## Dirty pages

| writer | most that is dirty | |
|---|---|---|
| tables and blob files, staged snapshots too | 1.5 MiB each | as before, but for the buffer of [store-cpu](store-cpu.md) |
| a new segment's zeros | 256 KiB | as before |
| the log | about 1 MiB, or one larger frame | was a whole group, up to 128 MiB |
| a renewal's copies | 256 KiB | was a segment |
| `bastion backup`, which often runs on a replica's machine | 1 MiB | **was the whole backup** |

So nothing of a replica's stays dirty for long, and the old pages that the review saw were most likely a build's. A backup of 512 MiB stalled the log for 122 (156) and 83 (117) ms,
and now for 5.9 (6.5) and 6.9 (8.1). It took 0.35 and 0.32 s before, and 0.35 and 0.44 after. The log's own write-back was not measured alone.

## The two stalls of 240 ms

**We did not catch one in a cell.** Both causes above can stop every log on a disk for that long, while reads go on:

- The replicas save the same records, so they finish a compaction together. Five tables of 129 MiB take 390 ms at the 0.6 ms a MiB of the review's disk. Ours took a sixth of that.
- A write-back of one GiB, by the last figures. Both stalls were in the first of five runs, when a build may have left dirty pages, which suits this cause better.

The first is gone. The second is any other program's to cause, so it must at least be seen. The directory keeps each sync that is slower than all since, which gives the slowest since any moment in the last minute,
and counts one that is under way (`Dir.SlowestSyncSince`). The metrics have it with its age, and the lab reports it for each second as `log_syncs`.

Its first run with a paused master reported a sync of 10 s, which was the pause. The lab now leaves those out. Apart from that, three replicas that overwrote 20 MB a second through a kill and a pause
had no sync over 33 ms, and that one was in the second of the restart. They were seen to cut 366 files. The four cores were full, so that run says nothing about the mark for each second.
