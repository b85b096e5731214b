# Contents by their places, and the rest of a replica's background

**In short.** Contents are now read without a search, so the store may be deep, and compacts less. In their own benchmarks, a full history's trimming takes half as long, and the store's check of interests two fifths.
**The whole background fell by about a third in a burst, and by less in the main job, and not by the half that we aimed at.** What is left is spread over Pebble's flushes, the encoding of Saves and the kernel.

Every figure is from two to four cores of a machine with a load average of 45 to 60, on which like runs differed by a quarter. "Before" is `55c10cf1`.

## The problem

Five replicas each save, flush, compact, record the history, trim it, and check their stores. [A busy master](master-waits.md#what-remains) gave 1.5 of its 6.7 cores to that.
In a quarter of `region`, a follower's profile of 10 s had 9.1 s, **of which the check took 2.8,** nearly all of it on interests. In the main job the history took 0.36 of a follower's 5.6 s, and a master's fetches 1.0 of its 25.

The roofline for a change of 600 bytes is about 3 µs: one read of its old contents at 1.5 for every second change, and five copies and three checksums of cold memory.

## What changed

### A value's place

A search asked each level's filter, decoded a block of keys, and read and summed a block of 16 KiB. The Store now has a table from a key's hash to a blob file and an offset.
The reader knows the size and checksum from the node, so it reads only those bytes. If they fail, or there is no place, it searches as before. So a place can find no damage and hide none, and the scrub still searches.

| `BenchmarkFollower`, in three pairs that ran at once | before | after |
|---|---|---|
| the history's reads in 30 s of `region`'s burst on 0.2 of its files, s | 5.3, 4.0, 4.3 | 1.7, 1.7, 1.3 |
| to find the places meanwhile, with 0.4 for the first scan, s | | 1.0, 1.0, 1.0 |
| a read by key in the main job's store at 0.5, with the benchmark's own part, µs | 12.6, 13.9, 16.1 | 5.6, 5.2, 4.6 |

We first meant to find values by their checksum alone, which needs no keys and no order. But a client can make two contents with one XXH64, and would then be given another's file, or an older version of its own.
So a place has 40 bits of a seeded hash of the key, a Save marks its keys until their flush has been scanned, and a View uses no file that is newer than itself.

It costs 14 to 18 bytes for each file of over 256 bytes, and a few MiB of marks. A replica scans its keys when it first wants a place, and searches meanwhile.

### A shard reads for itself

A read of spilled contents was parked, carried to another goroutine and back, and decided again. A shard now reads a file of up to 16 KiB itself, by a system call that fails if it would wait for the disk.

In a packed cell of three with 8,000 such reads and 2,000 writes a second, the master took 2.94, 2.89 and 2.90 times a follower's CPU without this, and **2.61, 2.62 and 2.47** with it.
The seconds themselves, and the waits, were lost in the noise. The simulator does not take this way, so it still parks every such read.

### Flushes gather

Pebble compacted at two flushes, and each time wrote the whole next level again. It ran without a break, at whatever pace it was allowed. [To wait for more had gained nothing](follower-cpu.md#what-did-not-work), because each read then cost more.

This is a store at a sixteenth of full size, in memory, that takes 600 MB of skewed overwrites and is given time to compact. Each row is one run.

| flushes that gather; the next level, in flushes | main job: CPU, s | tables; values written again, MB | most on disk, MB | `region`: CPU, s | tables; values | most on disk |
|---|---|---|---|---|---|---|
| 2; 2, as before | 7.1 | 226; 615 | 227 | 20.3 | 1,109; 1,484 | 549 |
| 8; 8 | 5.0 | 61; 617 | 272 | 19.6 | 1,049; 1,671 | 580 |
| 16; 2 | 4.9 | 48; 633 | 286 | 19.5 | 868; 1,861 | 524 |
| 16; 16 | 4.5 | 34; 541 | 265 | 13.2 | 563; 987 | 625 |
| **24; 32** | 3.3 | 23; 620 | 293 | 10.3 | 298; 860 | 626 |
| 32; 16 | 2.7 | 17; 490 | 312 | 9.8 | 348; 930 | 664 |
| 32; 64 | 3.0 | 16; 480 | 319 | 11.0 | 360; 903 | 704 |

In the pairs above, compactions took 2.3, 3.3 and 2.7 s, against 4.3, 3.8 and 3.6. The load wrote 1,200 to 1,350 MB, against 1,700.
**It costs 14 to 29% more of the disk,** within the Store's share. A disk of under 3 GiB gathers fewer. A restart's load took 2.3 s of CPU against 2.4, in one pair, and not at the greatest depth.

We had not thought of the scrub. With the deeper store it took a hundredth of a core, since it asked every filter for each key. It now steps from one key to the next: 280 to 300 µs a step, against 420 to 500, in two runs of three, and the same in the third.

### The check

It read the sessions and the interest log sixteen times, and made a map for each session. It now makes four passes, and each keeps its events in one list that is used again.
Scans keep a block of each blob file, where Pebble kept five in all and put each in its cache.

| | before | after |
|---|---|---|
| `BenchmarkCheckOfInterests`, which leaves out the store's own scans, ms | 911, 942, 1,009 | 370, 405, 387 |
| its garbage, MB | 591 | 45 |
| the sum of 1.9 million files, s | 2.5, 4.5, 3.7 | 1.9, 2.5, 2.0 |

It also rests for 8 ms after each 2, so it takes a fifth of a core for longer, and keeps its View for as long. Its rest afterwards follows its work, so a quicker check comes more often, and over hours still takes a hundredth of a core.

### Trimming

Two fifths of the keeper's time went on maps of trims that were made only to be joined. They are now joined in a sorted list. A third went on going down each path's accounts, three times. A record now finds its lowest account from its own directory.

| the keeper in `BenchmarkAFullHistory`, s; one run each | before | after |
|---|---|---|
| `region`, on the disk | 15.4 | 6.9, before the next row's mend |
| `loaded`, in memory | 3.2 | 1.5 |
| `region`, in memory | 8.6 | 4.4 |

**Our mistake:** the list first replaced the quick way for a crowded directory too. To sort a load's creations then took 2.5 s where that had taken 0.7. The benchmark had no such case, as [the last time](master-waits.md#four-more-cures). It now has, and the quick way is back.

### All together

These are three pairs of `BenchmarkFollower` at the end, each of which ran at once. The newer build also has others' work on the applier, which the parts leave out.

| | before | after |
|---|---|---|
| `region`'s burst on 0.2 of its files: the process, µs a change | 20.1, 20.5, 19.4 | 15.3, 16.4, 15.7 |
| of its 30 s: the recorder, and finding places, s | 6.3, 6.4, 6.5 | 3.8, 4.1, 3.8 |
| compactions | 4.6, 4.8, 4.6 | 2.0, 1.5, 1.8 |
| flushes, and the writing of all files | 2.9, 2.8, 2.9 | 2.2, 1.5, 2.0 |
| Saves | 2.1, 2.4, 2.3 | 2.0, 2.1, 2.0 |
| the keeper, whose history had only just filled | 1.5, 1.4, 1.3 | **1.7, 1.5, 1.2** |
| resident, MiB | 1,374, 1,407, 1,423 | 1,275, 1,323, 1,361 |
| the main job at 0.5: the process, µs a change | 37.2, 36.4, 41.8 | 33.4, 33.0, 38.3 |
| resident, MiB | 820, 877, 784 | 760, 734, 716 |

So the keeper gained nothing there, and we have not found why. Saves and the history also ask memory ahead for what they copy, which was not timed by itself.
The earlier pairs above ran while the machine's disk was filling, so their histories were smaller, and trimmed more. Two of them showed no gain for the main job: 51.8 µs against 50.3, and 63.5 against 62.2.

## Wrong guesses

- **A replica does not write 120 to 170 MiB a second.** That is the kernel's count, which charges a whole folio each time that one is made dirty. A segment of the log is zeroed 256 KiB at a time, and so has folios of that size.
  A write and sync of 9 KB counted as 264 KB, or as 24 after zeroing by 16 KiB, and took the same CPU and time. At 500 syncs a second that is 129 MiB.
- We expected the history's unpaced writes to set the p99 of the log's syncs. With five such writers beside a log, that was 10.5, 3.9 and 2.0 ms, and 9.1, 5.4 and 4.4 when they were paced. With none it was 3.1 to 3.9. The machine was too noisy to tell, so nothing was changed.
- A compaction's new file was at first scanned only if no scan had met it. But a scan for an earlier flush can meet a part of it, and the rest then never got places. `TestAPlaceIsNeverThatOfAnotherVersion` found that in 3 runs of 20.
  It cost only searches. New files are now told by the compaction's inputs, and the test passed 150 times.
- Without asking memory ahead for the accounts, to find them took twice as long, though they are only a few MiB.

## What stands in the way

For a change in the burst, in µs: the recorder 2, of which its reads are 1; trimming 1 or more; compactions 1.2; Saves 1.3; flushes 0.8; their writes 0.5; places 0.4.

- Pebble takes 0.6 to 0.8 µs for each record that it writes, and a change has two or three. Only a store of our own, or fewer records, would halve that.
- Each 256 KiB that is sent to the disk takes about 110 µs of CPU in a virtual machine. Larger steps would queue ahead of the log.
- A blob file's writer hands each block to another goroutine. Larger blocks would spare that, but a damaged one would cost a sole voter more. They were not tried.
- A place is used only while Pebble has its file open, which is at most 490 of them. A flush now makes one of each kind, so 0.2 of a region has 128, where it had 214. A whole one may have more, and then searches for some reads.
- After a failure to find places, such as a want of descriptors, the older ones are gone until the next start.
- The keeper's first count, and each trim of an eighth of the history, still take a whole core for a second or more.
