# Disk space: a cap, a share for each part, and waiting for room

An independent review overwrote 200 MiB of files on disks of 800 MiB, the size that the docs then advised. Every replica
died of a full disk, and died again at each start, so nothing could be deleted. [limits.md](../docs/limits.md#the-cells-cap) has the rules as they are now.

Nothing bounded any of the three things on a disk. The files had no cap. The log could reach 2 GiB whatever the disk. And Pebble
chooses compactions by the size of its tables, which do not hold large values, so it does not see the old values in blob files.

## The decisions

Only the chosen design was built for each. The others were rejected on paper, for the reasons given.

**The cap travels in each entry, and is checked at apply.** The master could instead refuse at admission, which would have needed no new
cell version. But it judges against a state that other changes are about to alter. Two changes that each empty one file and fill another both look like no
growth, and so the cell could be ratcheted past any cap. At apply the check is exact. Putting the cap in the entry, rather than in the
state, needs no command, record or audit. The price is that a cell at version 1 has no cap.

**The replicas report their room in audit digests**, which already go from all to all five times a second. So a new master knows the cap at once.

**A full disk is a slow disk.** A replica could stop and start again when there is room, and that one mechanism would have served for a start too. But a
restarted replica has to be proven again, and disks tend to fill together. So a write waits, and only a start on a full disk needs the standby.

**The store is rewritten when it outgrows its share.** Pebble can rewrite blob files one at a time, which needs less room, but it panics on a corrupt block
while it does ([storage](storage.md#value-separation)). Without blob files the store wrote 3.1 bytes for each byte saved, against 1.4 to 1.9.
A whole rewrite needs a second copy, but so does a snapshot, and it happens only on a disk that is short.

## Runs

A 32-core machine, shared with other work (load average 80 to 250), so trust the bytes more than the times. Three replicas, each on its own tmpfs of 800 MiB.
Eight clients overwrite 3,150 files of 64 KiB (197 MiB) as fast as they can for 20 s, while `bastion lock` is run five times a second. One run each.
`go test ./cmd/bastion -run TestFullCell` is a small version.

| | writes done | most used of a disk | slowest lock | |
|---|---:|---:|---:|---|
| before | 9,260 | 800 MiB | failed | all three replicas died |
| after | 28,940 | 615 MiB | 0.09 s | no election |
| after, but the master holds no write back | 22,562 | 620 MiB | 0.14 s | no election |

The last row shows that on tmpfs the stores keep up by themselves. The master's part is for disks that are slower than the network, and only its own tests show it at work.

The main job at a tenth of its size, with five tmpfs of 1,300 MiB (six times the files), had no violation, lost session or failed operation, and used 308 MiB
of each. It was not run at full size on small disks. `BenchmarkOverwrite` in `internal/core/state` went from 0.76 to 1.31 µs to 0.90 to 1.25 µs, in six alternating runs.

## Wrong guesses

- I let only an `Acquire` make a lock's file from the reserve. The Go client makes it with a `Create` of its own, so `bastion lock` failed in a full cell. Now any empty file may use the reserve.
- Pebble's metrics have a field for the blob files that only iterators keep, but v2.1.7 never sets it. The store now adds up its directory.
- I held Saves back only while a compaction was making room. A slow backup from a follower kept the old files, Saves went on, and that disk filled until no
  rewrite could fit. Saves now wait whenever the store is over its share and waiting can help.
- Small ephemeral files were exempt from all waiting, which would have let a flood of them fill the log. They now have a rate while the disks are behind.

## What is left

- On a small disk the log is too short to cover a snapshot under a flood. With disks of 400 MiB and about 45 MB/s of writes, a follower that had been paused installed six snapshots,
  and caught up only when the flood ended. In another run one was enough.
- A follower that sends a slow backup during such a flood falls behind, and has no room for a snapshot until the backup ends. It then recovers by itself.
