# Herds and starvation at a quarter of a region

[The first entry on overload](overload-loops.md) ran nothing at size. These runs did, with a fifth of the addresses, a tenth of the `state` files, and shorter faults. Each figure is of one run.
"Before" is `44f88918` without its own change and that of `314ca07b`.

## On an idle machine of 32 cores

| scale 0.25 | before | `44f88918` | mark |
|---|---|---|---|
| servers starved for 15 s: reads served meanwhile | 93% | 93% | 90% |
| the worst second of changes | 9.3 s | 9.5 s | |
| the p99 ten seconds afterwards; before the fault | 144; 89 ms | 82; 95 ms | normal |
| a herd for 6 s: the others' slowest change in each 5 s | 2.3, 2.8 s | 2.2, 2.2 s | p99 of 100 ms: **missed** |
| 80,000 sessions expire: the same | 1.2 s | **1.6 to 1.9 s** | |

The runs of the last two rows met their time limit while closing, so their answers were not checked, and they have no p99.
Starvation for the workload's whole 30 s was run only at scale 0.16, beside other work. It lost no session and had no election, but changes waited up to 30 s, and reads had not caught up 50 s later.

We took the worst second under starvation for a loop, and mostly it is not. The cell makes 70 to 90% of the changes, sessions take turns, and so those that ask most bear the whole backlog.
The reads' figure is largely the lab's: a driver has 256 misses at the cell, and the rest wait in one queue.

## What changed

One signal drives the first three: the master's loop was over 95% busy in the last 100 ms.

| change | why | evidence |
|---|---|---|
| After half a second of that, every listing that changes takes turns, in rounds of up to 4 s. | A streak of eight changes was the test, which a slow master never let a group reach. A rate would not do either: `region`'s groups already change once a second, and must be told at once. | Only its test: 2 events for 6 changes. |
| Expiries have a window in the log, which halves at that signal and otherwise grows. | A pace for each tick was too slow for a million, and still filled a slow master. | A fixed window (`314ca07b`) **made the living wait longer**, as above. The one that follows the load has not been run at size. |
| So do the principals' windows, while several are heavy. | A fleet is as heavy as a herd, so neither yields, and each pass applied 2 MiB for each. | Below. |
| A new link has invalidations repeated only once its proxy uses it. | While the master is slow each proxy races tunnels to it, and every one had all open invalidations sent again. | Links that came and went, and sending invalidations, took a third of the loop in two profiles of overload. The one comparison was spoiled by other work. |

On four cores, 3,000 writes a second beside a herd's 70,000 for 6 s, in two alternating runs each. The runs differ almost as much as the programs.

| | the others' p50; p99, ms | the herd's writes made |
|---|---|---|
| without the last two changes | 130, 85; 445, 268 | 50,784; 65,152 |
| with them | 62, 52; 322, 234 | 75,258; 83,430 |

At a master that stays saturated, sessions without locks now expire at about 60 in each round of the log, and their files stay meanwhile. A principal that needs a whole window gets less while another is heavy too.

## Once the shards had their share of time

The collapses below were probably [starved shards](region-machines.md#with-shards-that-run-freely). At `29044894`, four runs on an idle machine took in most of the variants, with a warm-up of 8 s.
Only the first had all the files. None had a violation, a lost session or an unprovoked election. The drivers lagged by 0.3 to 0.6 s at p99, and by 11 s in the last, so none counts towards a mark.

| run | scale 0.25 | the worst second of changes; of reads, ms | mark |
|---|---|---|---|
| 1 | a follower restarts; a handover; the master is killed | 106; 178; 198. Reads 165 | 250, and **100** at the handover |
| | a replica is wiped in the burst, and is current in 14.8 s | **839**; 1,820 | p99 of 50 |
| 2 | a herd offers 160,000 writes a second for 15 s, and makes 13,000 | **1,489**; 734. Ten seconds later, 77 | p99 of 100; then normal |
| | 10,000 listings a second for 10 s | 1,725; 7,818 | |
| 3 | 15,000 creations a second for 10 s | 5,462; 294 | |
| | 15,000 writes and swaps of one name a second | 678; 251 | |
| | 12,500 locks a second, in the burst | 12,441; 2,315. It drained in 19 s | |
| | 80,000 sessions expire | 317; 575 | |
| 4 | the servers are starved for 30 s, the last 10 in the burst | 9,799; 16,509. Ten seconds later, **442**; **4,631** | normal by then |

Between events a second's p99 was 50 to 110 ms. In the herd the coordinator was 89% busy, and had a core for only 49% of the time: the herd's drivers fill the machine.

## Earlier runs that did not finish

- `region-restarts`, `region-wipe` and the `region-all-*` herds. Two runs that combined them at scale 0.25 shared the machine with other work, and neither finished.
  The first [collapsed into elections](one-verdict.md#elections-that-fed-themselves) after the handover. The second had none, and served through the handover, the wipe and the creations, seconds late.
  **It then collapsed as the herd of listings began:** hardly any read was served in its last 15 s. We do not know why.
  At scale 0.025 on four busy cores, the five herds, a wipe and a handover in one run had no violation or election, and a worst second of 583 ms, against about 170 between them.
- `ten-million-names`. On four shared cores, creating its files ended with `ErrOverloaded` after ten minutes.
