# Peak writes

## The problem

`bastion-lab peak` found 83,707 writes a second on an EPYC and 105,668 on a 32-core Xeon. The target is three times ZooKeeper's 41,835
(on the EPYC): 125,500. We believed that the master's loop was full, and that the store was wasting the disk.

All figures below are from a Xeon virtual machine **whose cores and disk other builds and tests were using**, so only large differences count. A trial
is `bastion-lab peak --from R --to R`, or its workload given to `bastion-lab run`, on 8 or 16 cores shared by the cell and the drivers.

## The disk was not being wasted

Pebble has no WAL here, and a flush drops what was overwritten. At 130,000 a second each follower wrote 151 MB/s and the device 776 to 783: **1.2 KB for each write and
replica**, of which 1 KiB is the contents, in the log. The device takes 1.0 GB/s into growing files and 1.3 over old ones (five `dd bs=512k oflag=dsync`).
So five replicas on this one disk end near 170,000 to 220,000, whatever else is done.

## The bottlenecks, in the order met

1. **Fresh pages.** 27% of all CPU was the kernel clearing them, for the first touch of a page is dear in a virtual machine, and every trial starts a fresh cell.
   Two thirds of that was the lab's: its drivers never collected garbage. At 50,000 a second on 8 cores the p99 was 3,622 ms so, and 36 ms with `GOGC=400`,
   which a run of 500 sessions or fewer now gets, whichever the system. The rest was replicas growing to 1.4 GB round 0.3 GB of live data. Garbage is
   now held to one and a half times the live heap, and they reach 0.8 to 1.1 GB.
2. **Saves** took a follower nearly as much CPU as its loop did (0.44 and 0.48 s in 4), since hot files went to the store ten times a second. A Save is now put off,
   for up to a second, while most changes are to records that are dirty already (`state.Rewriting`). Saves then took 0.54 s against 3.48 in 20.
3. **The loop.** A write looked its path up eight times, was hashed twice and decoded again from its own entry. Now a draft is a slice that
   remembers what it found (`state/edits.go`), and the master applies the batch that it proposed. Lanes and nodes are warmed as reads' are.
   We could not tell these apart from the noise one by one. Together they took the loop from about 8.5 µs a write (at 30,000 a second) to 5.4 (at 92,000, when it was half busy).
4. **Six entries in flight** are 2,000 such writes, which is 100,000 a second if a commit takes 20 ms, as it does on a busy disk. Entries that are mostly contents may now be 16 deep.
   Offered 160,000 on 16 cores, the cell completed 133,000 with six and 153,000 with sixteen, in one run each.

## Where it stands

On 16 cores, **130,000 a second passed in two trials of five**, with p99s of 56 and 93 ms and no violation; the others had 143, 1,330 and 2,512.
100,000 had 24 ms, in one. The cell and its drivers need 12 to 14 of those cores, so whatever else runs decides the trial, and a
backlog from the warm-up outlasts it. Three whole searches there, beside others' tests, found 92,754, 57,433 and 25,751.
**There has been no search on a quiet machine, nor one beside the peers**, whose drivers gain from the first change too.

## Wrong guesses

- That the rests of `master/share.go` had lowered the peak. In a trial of 550,000 writes that was seconds behind throughout, 256 sessions rested 119 times in all, for 50 ms at most.
- That a collection's measured cost could set the room for garbage. The runtime counts idle threads and pauses in it, and on busy cores that was three times the work.
