# Reads of names that are read once

## The problem

Every read of a name with no entry asked for an [interest](interest.md). So it waited for the log, and cost memory on every replica and a proxy until the client's cache was full or its session ended.
Each later write of the name then had to invalidate a cacher that would never read it again. At `1c4515cb` such reads fell 20 s behind at about 110,000 a second.
`first-reads` asks for 300,000, and `region`'s million sessions each make one every 20 s for ever.

## Where the policy lives

In the client, which alone sees hits. A name that is not admitted is read as `Fetch` reads it, with no entry and no interest.
So there is no new message, rule or cell version, and a new client gains against a cell of `1c4515cb` too.

**The servers do nothing new about old clients.** Those work, and cost what they did, within the limit for a session, the quota and the principal's share of memory.
A master could refuse leave to a read that says `first` once its session has many interests, and an old client would ask again at its second read.
But it drops such an entry after 10 s, so a slower loop would never become hits, and the master cannot tell that loop from a scan. We did not build it.

## The candidates

| policy | a name with no entry is admitted |
|---|---|
| always | as before |
| doorkeeper | if it is among the last 64 misses |
| credit | while there is credit: 16 to begin with, and 2 for each entry's first hit |
| both | by either; a name found among the misses earns credit too |
| sampled, N | likewise, with two more samples of 64, of one miss in 32 and one in 1,024. A find there earns for as many reuses as it stands for. A reuse earns N. |

Each gives back the entries that had no hit in a minute, if it still has no credit 60 to 120 s after a refusal.
A throwaway model ran one session, with no writes and room for 50,000 entries, once for each trace.
A cell is **hits / reads that asked for an interest**, both in percent of reads, **/ interests at the end**.

| trace | always | doorkeeper | credit | both | sampled, 1 | sampled, 2 | sampled, 4 |
|---|---|---|---|---|---|---|---|
| first-reads, 75 s | 0 / 100.0 / 375 | 0 / 0.0 / 0 | 0 / 4.3 / 16 | 0 / 4.3 / 16 | 0 / 4.3 / 16 | 0 / 4.3 / 16 | 0 / 4.3 / 16 |
| first-reads, 6 h | 3 / 96.7 / 50000 | 0 / 0.0 / 0 | 0 / 0.0 / 0 | 0 / 0.0 / 0 | 0 / 1.2 / 1 | 0 / 4.1 / 8 | 0 / 5.0 / 12 |
| region's one-offs, a day | 0 / 99.7 / 4305 | 0 / 0.0 / 0 | 0 / 0.4 / 0 | 0 / 0.4 / 0 | 0 / 0.4 / 0 | 0 / 0.4 / 0 | 0 / 0.5 / 0 |
| 11 names, 95 s | 97 / 2.6 / 11 | 95 / 2.6 / 11 | 97 / 2.6 / 11 | 97 / 2.6 / 11 | 97 / 2.6 / 11 | 97 / 2.6 / 11 | 97 / 2.6 / 11 |
| loop of 100, 10 times | 90 / 10.0 / 100 | 0 / 0.0 / 0 | 76 / 10.0 / 100 | 76 / 10.0 / 100 | 81 / 10.0 / 100 | 82 / 10.0 / 100 | 82 / 10.0 / 100 |
| loop of 5,000, 10 times | 90 / 10.0 / 5000 | 0 / 0.0 / 0 | 26 / 10.0 / 5000 | 26 / 10.0 / 5000 | 78 / 10.0 / 5000 | 79 / 10.0 / 5000 | 79 / 10.0 / 5000 |
| the same, 5 minutes a pass | 90 / 10.0 / 5000 | 0 / 0.0 / 0 | 0 / 0.0 / 0 | 0 / 0.0 / 0 | 78 / 10.0 / 5000 | 79 / 10.0 / 5000 | 79 / 10.0 / 5000 |
| loop of 40,000, 10 times | 90 / 10.0 / 40000 | 0 / 0.0 / 0 | 4 / 2.0 / 8176 | 4 / 2.0 / 8176 | 79 / 10.0 / 40000 | 80 / 10.0 / 40000 | 80 / 10.0 / 40000 |
| loop of 200,000, 3 times | 3 / 97.2 / 50000 | 0 / 0.0 / 0 | 0 / 0.0 / 112 | 0 / 0.0 / 112 | 0 / 0.0 / 48 | 0 / 0.0 / 112 | 0 / 0.1 / 336 |
| zipf 0.9 of 100,000 | 75 / 24.7 / 49313 | 36 / 0.3 / 537 | 16 / 0.1 / 47 | 41 / 1.9 / 1248 | 59 / 22.0 / 16254 | 66 / 27.2 / 35526 | 75 / 24.4 / 48840 |
| zipf 1.1 of 100,000 | 86 / 13.6 / 27211 | 67 / 0.4 / 579 | 60 / 0.3 / 269 | 72 / 1.7 / 1169 | 79 / 11.0 / 4540 | 83 / 12.5 / 21914 | 86 / 13.6 / 27167 |
| half scan, half 500 names | 49 / 50.5 / 50000 | 43 / 0.5 / 500 | 7 / 0.2 / 72 | 47 / 1.6 / 500 | 48 / 1.9 / 500 | 49 / 2.5 / 500 | 49 / 2.7 / 500 |
| scan, 1,000 names, scan, 1,000 others | 48 / 52.0 / 50000 | 32 / 2.0 / 1994 | 0 / 0.0 / 0 | 47 / 3.2 / 2000 | 47 / 2.7 / 2000 | 47 / 3.8 / 2000 | 48 / 5.8 / 2000 |

We chose **sampled, 4**. It has the hits of *always* on the steep zipf traces, and costs a long loop about one more pass.

- A plain doorkeeper costs every name a second miss, at login too, and never learns a loop that is longer than itself.
- Credit alone learns a loop slowly, and a slow loop never: its entries are given back before they come round.
- Less than 4 for a reuse is worse in both ways at zipf 0.9. Entries are given back and asked for again.
- Its price is the six-hour scan, where chance repeats buy interests for 5% of the reads. They are given back.

Set aside on paper: a table of fingerprints by hash, in which two names that share a slot keep each other out for ever; and sampling every 32nd miss, which never sees a name that recurs in step with it.
A `Stat` and a `Read` of one name have different fingerprints, or a walk that does both would look like reuse.

## What it costs

- A client that loads more than 16 names before it reads any again misses the rest once more, and a listing among them is sent whole twice.
- 88 bytes a session, and 4 for each remembered miss, up to 768. A hit tests one more flag.
- **`region` gains nothing in a run of 105 s.** A session makes five one-off reads in that time, and cannot be told from one that has few names. It stops at the sixteenth, after about 320 s, and gives them back within two minutes more.
- A proxy keeps no contents from a read with no interest, and queues it with `Fetch`es. So a large file that a fleet of scanners each read once crosses from the master each time.

## Measured

These are **packed**, one run each, with five replicas and the driver on three cores of a crowded machine. So latencies say nothing, and **the mark has not been timed**.

```
bastion-lab run lab/workloads/first-reads.yaml --packed --scale 0.05 --set 'events: []'
```

That is 3,000 readers and 15,000 reads a second, of 150,000 names. The warm-up and duration were varied.

| | before | after |
|---|---|---|
| interests after 10 s of reads | 147,000 | 48,000 |
| after 50 s | 648,000 | 44,500 |
| after 120 s | not run | 31,800 |
| the weight of sessions after 50 s | 64 MiB, rising by 1 a second | 9 MiB, level |
| invalidations a second, in the last 15 to 25 s | 3,600 | 200 |
| the master's CPU for each read, all its work included | 36 µs | 38 µs |

- **A wrong guess: the master's CPU did not fall.** At this rate it goes on passes, polls and system calls, and a log entry is shared by many interests. Applying fell from 25% of its profile to 7%.
  Whether it carries more when full is not shown. Nor were the log's bytes measured.
- Interests do not fall to nothing, as they do in the model of the full workload. With a twentieth of the names, chance repeats are twenty times as likely, and we take it that they buy the rest.
- The master's resident memory still rose in the run of two minutes, from 675 to 830 MiB, with the weight of sessions level. We did not find out why.
- Without interests, system calls are 23% of the master's profile, the shards' queries 15% (about 5 µs a read), beginning polls 10% and allocation 8%.
  These files were small enough to be in memory. Fetching contents from the store, which three million names may need, is not measured.

`tallowmere` at scale 0.03, packed and with no events, had a hit rate of 99.02% before and 99.04% after, and 31,500 interests both times. Its sessions were current after 3.7 s and 3.5 s.
An ordinary run of `first-reads` at scale 0.02, in which the master and then a proxy were killed, had no violation in 256,561 operations, and no error.
