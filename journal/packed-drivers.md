# Packed drivers that do not stall

[Packed](packed.md) drivers took 18 to 23 cores and 70 GiB at scale 1, and stood still for up to 0.6 s, which lapsed their own caches. So no run could show what the master can do.
The aim was 12 cores, 45 GiB and a delay under 10 ms at p99, to keep up at `--rate 2`, and a run of well under ten minutes.

**In short.** The one whole run at scale 1 was made after the first step. The drivers took 14 cores and 50 to 62 GiB, and were still up to 475 ms late. **So it missed the aims.** It took nine minutes, but played for 40 s and not 105.
What we take for the cause of that delay was then removed, but only small runs have followed. The last had 2.5 GiB for 50,000 sessions, no lapse, and a delay of 22 ms at p99 and 61 at most. `--rate 2` was not tried.

## Scale 1, after the first step

`region --packed` with 10 s of warm-up, 30 s and no faults, on five of `dd304136`'s replicas. No promise was broken and no session lost.

| | |
|---|---|
| changes a second, of 22,000 | 15,000 to 19,000; the backlog grew by a second each second |
| busy: the coordinator; the planner; each of five shards | **0.97**; 0.20; 0.45 |
| cores: the master; all replicas; the drivers | 4.4; 11.7; 14 |
| the drivers' longest delay in each 5 s | 42 to 475 ms; 6,000 caches lapsed |
| creating files; the first start and settling; playing; the backlog, reading back and closing; checking | 159; 112; 40; 157; about 80 s |

Of the drivers' cores, sessions took 2.4 to hear frames, links 1.9, the dispatcher 1.7, the collector 1.6, calls' goroutines 1.6, relays 1.1 to take frames, the scheduler 0.7 and alarms 0.7.

## How it was measured

Scale 1 had an idle virtual machine with 32 cores of an AMD EPYC (family 25), the slower kind.

Profiles are of **a small run:** one driver with 50,000 sessions, which is a twentieth of `region`, but with more files, so that as few names are shared as at scale 1.
It had four cores of a very busy machine, with the replicas. Its bytes can be trusted. Its CPU and its delays cannot, so most changes have no figure for those.

## Stalls, and waits for the collector

We had taken them for a want of threads. With `GODEBUG=gctrace=1`, and a line for each late batch, the goroutine that rings all alarms was 315 ms late in a collection that had 372 ms of assists.
Go makes a goroutine that allocates pay for it with marking, or wait, and the nearer the heap is to its goal the more. One such goroutine stands for all of a driver's sessions.

| tried | longest delay in a collection |
|---|---|
| `GOGC=200`, and a limit on memory (small run) | 398 ms |
| "have packed drivers collect on their own schedule": at three quarters of the limit (scale 1) | 475 ms. **The limit is a goal too,** and was near enough for assists, and for pages to be given back. |
| the same with the limit far away (small run, at a lower rate) | 25 ms, with 2 ms of assists |
| "keep Go's collector from stopping packed drivers": no limit, and no `GOGC` | 76 to 137 ms in small runs, which had delays of up to 93 ms outside collections too |

A driver now calls for a collection when its heap has reached a size that follows from its sessions and the rate, or one and a half times what is live. Nothing else bounds its memory.

Two mistakes cost memory. Pages were touched beforehand by making garbage in pieces of 1 MiB, which fitted none of the heap's gaps: we believe that is why 3.3 GiB were resident for a heap of 2.
And a first collection that came early, to put drivers out of step, would have had Go give back the pages above it. So the heap is filled with garbage instead, as it was before.

## What a session keeps

The small run's live heap fell from 1,068 to 910 MB, which is 18 kB a session. At scale 1 it is 22 kB, and was 25. The gains were not measured singly.

- `session.Answer` kept the message that it came in, with its `Stat`, beside a copy of both. That is over 300 bytes for each cached name of every real client too.
- A session kept the map that its first reads had needed.
- The driver kept a set of the names that each session watches, a context with a map of children, and an object for each watch and its first sighting. The recorder's index now has no pointers.

| what is left, in the small run | bytes a session |
|---|---|
| files' contents, with what the proxies cache | 4,400 |
| the core's entries, answers, watches and index | 4,200 |
| the driver's session, working sets, watches and paths | 4,000 |
| the packed client, with the core's own 1,300 or so | 1,700 |
| the relay's client and interests | 1,400 |
| alarms, the history, listings and the rest | 2,700 |

## Garbage

A third of it was for KeepAlives: the renewal's frame 17%, the KeepAlive's about 8%, the lists of leases to look at 3%, the relay's batches 3%.
The relay now lends a packed proxy one frame for all renewals, and a session's frames come from a pool. At 0.7 of the rates the first gigabyte of garbage took about 34 s, and had taken 25.

In one small run each, the driver took 27.4 s of CPU before any of this work, 24.0 before this change, and 22.0 after it. Its delay at p99 was 18, 33 and 16 ms.

The rest is flat: about 3 kB for each call, in some twenty places in the two cores and the decoder.

## Work that was left out

- A request was encoded and decoded to copy it, which was 2% of the CPU. Now only those that the relay may amend are copied, and shallowly.
- Any invalid entry stopped a session's hits from being put off, so a slow master made the drivers slow: such hits were 10% of the CPU in an overloaded run. Now only an invalid watched name does.
- Each version of a listing was gone through twice, after its event and before its invalidation. The second is left out if it is the very same object. Listings were 5% of the CPU.

**Not tried:** to draw the time of a name's last hit only when it is needed would save the 0.8 cores that drawing 1.9 million hits a second takes. The counts of hits would then be computed, and not observed.

## A shorter run

The checker divides the histories by directory, checks the parts side by side, and then holds all against time in one sweep. Large files are created beside small ones.
A driver no longer builds all ten million paths to find those that it changed. Creating files, the first start, reading back and closing all wait for the master.
These gains were not measured.
