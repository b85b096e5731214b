# One verdict on the master, or two witnesses

Code: `internal/core/consensus/symptoms.go` and `detector.go`. [The earlier entry](slow-master.md) has the rules that these add to.

## The problem

- A sick master cost five times as much as a dead one. The mark for `sick-master` is 250 ms.
- At [scale 1](region-machines.md#scale-1) a master that was only loaded resigned three times, for answering slowly.
- On a machine that other work had filled, `region` at scale 0.25 never recovered from one handover. It had 47 elections in two minutes, each because the master "fell silent".

## The single verdict lost

A review proposed one estimate of the commit time under each master, and one hold-down that doubles. We built that in `ecf58438`: each follower pings and probes every
voter alike, and weighs the master's delivery time against a majority's. It replaced both detectors, the probation and all rules for probes, and was 226 lines shorter. It left the disk's rules alone, and we did not tune it.

| | the old rules | the single verdict |
|---|---|---|
| 200 seeds of `TestRandomSicknesses`: the longest wait's median; its worst | 220; 3,130 ms | the same |
| known issues mended, of seven | | 3 |
| other fault tests that fail | 0 | 10 |

The seeds cannot tell the two apart, probably because pings or the commit deadline decide in all of them. The ten are of two kinds.
Probes of one size fill the narrowest links, miss a link with fair queueing, and depose a master after a fault of the whole network.
And a hold-down that starts within P10's 5 s lets a flood move the mastership more often than the probation does. We removed it in `b5cf100f`, and kept one idea:
a follower no longer forgets how slow its master was when a heartbeat stalls.

## The master is the second witness

Followers need 200 ms of evidence only because one stall looks the same to them. The master can tell: its own pings are late though its ticks are not, or the goroutine
that repeats its heartbeats oversleeps again and again. With either symptom it resigns once a majority have seen one very late ping. With neither, and a full loop, it stays.

`sick-master` at full size on an idle machine of 32 cores, with about half of its `state` files, and three of its faults, twice each for 3 s. One run of each program, whose hosts withheld 32 and 2 s.

| the worst second's p99, ms | without `44f88918` | with it |
|---|---|---|
| packets 40 ms late | 421, 493 | 233, 229 |
| stopped for 30 ms of every 40 | 361, 569 | 204, 235 |
| a link of 12 MiB a second | 496, 537 | **432, 483** |

**The narrow link still misses the mark.** It drops packets, and we guess that heartbeats, and the resignation itself, wait for TCP's retry of 200 ms. We did not trace it.
The rule for a loaded master has only deterministic tests, and **one saturated master still resigned at scale 1**, at `6b951691`, on a host that withheld CPU.
We then found that passes of over 66 ms made its own pings count as late, and mended that. We do not know that it was the cause.

It costs two fields in a heartbeat's reply. A master whose loop is full now stays though its network is up to about 20 ms slower, or it is paused for under half of the time.

## Elections that fed themselves

In the run that never recovered, a deposed master took 200 to 600 ms to notice, so its passes or its stalls were that long. Its successor was sent every unanswered call, and every lapsed cache was voided.
The logs do not say whether the loop or the whole process had stalled, so we mended both.

| change | what it costs |
|---|---|
| Heartbeats are repeated for a second while the loop is in one pass, not 200 ms. | A loop that is stuck for good is replaced after 1.1 s, not 0.3. |
| If masters that were replaced for silence answer within 2 s, twice in a minute, the timeout becomes 400 ms, and then 800. | For a minute, a master that is really paused or cut off costs that long. One that is killed costs no more. |

A simulated master that stalls for 600 ms of each second is now replaced for silence five times, and then no more.

## What is left on a narrow link

We narrowed four masters in turn to 6 MiB a second, under 1,000 writes of 4 KiB a second from 50 sessions, on three busy cores. That was one run, and these times are from the replicas' logs.

| ms | | | | |
|---|---|---|---|---|
| the worst second's p99 | 383 | 323 | 255 | 262 |
| from the resignation to the next master's election | 89 | 116 | 47 | 99 |

So the resignation did not wait for TCP's retry of 200 ms, as we had guessed. It waits in the link's queue of 50 ms, behind what the master has already sent. Most of the time goes before it.

By the code the rules need up to 100 ms for the next ping, 100 of lateness without a break, the queue's 50 and an election. That is 200 to 300 ms before any call is sent again, **so they cannot be sure of 250.**
The first 100 could go if a late reply to a heartbeat hurried the pings, and the 50 if the resignation had a class of its own at the switch. We built neither.
The first would also catch more of a loaded master's stalls, and busy cores cannot show what that costs in needless elections.
