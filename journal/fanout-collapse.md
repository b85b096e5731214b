# Why fan-outs became slow, and what a frame costs at least

## The problem

[Runs on 32 cores](runs/after-the-stages.md) showed two regressions. In `fanout`, every publish from the fifth on took twice as long. In `region` at 0.25 the steady p99 doubled, and the drivers ran seven times later.

**In short.** The first was a double count at the master, and is mended. [The window](fanout-window.md) also had a collapse of its own on busy machines, which is mended too.
**The second is not traced to a cause,** and the marks for `region`, for the servers' CPU and for `fanout` are all still missed.

## The fifth publish

It was not the window. The master allows fan-outs 20,000 frames a second for each proxy, and saves up for two seconds. When the watchers' shared read began to wait at the master for the commit, its readers were counted as it was woken, and again as it was answered.
So a publish to 30,000 cost 90,000 frames where three proxies earn 60,000 a second. The savings last four publishes. Then the name was made busy (C9), and all its reads missed.

Eight publishes a second apart, on 32 cores of the slower kind. One run each, and the host withheld cores in all three.

| ms | each publish's last watcher | reads' p99 |
|---|---|---|
| `dd304136` | 276, 291, 242, 269, **508, 531, 474, 549** | 265 |
| with this page's changes | 275, 272, 287, 280, 276, 312, 253, 271 | 65 |
| `1c4515cb` | 258, 273, 246, 275, 255, 247, 234, 286 | 76 |

Two later runs on a quieter host, without the usual delay that is described next, had 200 to 275 ms, and reads' p99 of 27 and 24. etcd was not run.

## The collapse

The window took all delay beyond the least round trip for a queue of its own making. On a machine that is busy with other work every reply is over the target of 4 ms, so the window stayed at its least, which is 3,200 frames a second.
Meanwhile each client that had been told missed on every read, since notice ended after 250 ms. Those misses are not paced. In `fanout` they are ten times the frames that the window was holding back, and kept the delay up.

- **The window now discounts the usual delay:** the mean for frames that had no fan-out ahead of them. That replaces the least delay of a principal.
- **Notice follows the fan-out's own pace,** once that has lasted 40 ms, and may be a second. Its price is that a cacher who is told early and acknowledges late can delay the write by as much.
- **After 100 ms with no reply at all, six parts go in each tick.** The window then knows of no queue. `TestSilentClientsDoNotHoldUpAFanout` has its first limit again, which had been made four times as long.
- **A watcher's answer for which nobody else waits is paced,** though its read could have been shared. Before, a fleet with a principal for each machine was not paced at all.

10,000 watchers on one proxy, on five cores that other jobs were using too. One run each, of four publishes, with all four changes together.

| | last watcher, ms | hit ratio | reads' lag at p99, ms |
|---|---|---|---|
| `dd304136` | 3,230, 1,946, 1,941, 2,332 | 0.68 | 1,002 |
| after | 978, 774, 665, 481 | 0.91 | 282 |

In a simulated relay, 15,000 clients of which 49 in 50 are 80 ms late are told in 431 ms, and not 1,810. The first try took its samples from a whole part of 32 frames, which wait for one another, and a bottleneck's queue was then just over its limit. It takes four; the runs here took eight.

**A mistake: we also deleted the rule that news is due in 1.8 s,** and the runs on this page are without it. Then `region` at 0.04 overloaded five cores, with a publish every 7 s and at times a still lower least rate, and some watchers heard nothing for a minute.
We believe that news came faster than the least rate took it away. The rule is back, with a test of its own.
In a like run after that, with drivers 29 s behind, the slowest watcher took 17 s.

The final design against the commit "coord: consumers that contend take turns, and claim different items", which has the master's count mended and the old window. They took turns under one lab, on the same five cores, at a load average of 45 to 220. The newer program also has other work of that day.

| ms | before | after |
|---|---|---|
| 10,000 watchers: the last, as the median of four publishes | 981, 1,010, 1,208 | 595, 533, 551 |
| reads' p99 | 295, 211, 341 | 205, 124, 133 |
| `region` at 0.026, with three publishes: the last watcher, median | 1,818, 2,121, 2,078 | 1,364, 1,706, 1,766 |
| worst second | 191, 235, 272 | 280, 245, 257 |
| steady p99 | 133, 179, 145 | 197, 175, 159 |

**So fan-outs on busy cores are quicker, and `region`'s other waits are no shorter. They may be a little longer.** The final design has not been run on 32 cores.

## `region`

At 0.25 with sockets and fewer files, for 26 s with no faults, on 32 cores of the slower kind. The most popular file is written at second 8, and the fourth at second 18. One run each, in this order, under one lab.
**The host's share decides the first three rows, so they compare nothing.**

| | host withheld, s | worst second; of reads; steady p99, ms | first publish: acknowledged; last watcher | CPU, s: proxies; drivers | proxies' MiB |
|---|---|---|---|---|---|
| `dd304136` | 255 | 2,063; 2,668; 1,393 | 2,401; 5,291 | 200; 300 | 6,560 |
| with this page's changes | 651 | 2,508; 4,765; 1,308 | 2,536; 5,863 | 199; 302 | 5,918 |
| `1c4515cb` | 338 | 1,299; 2,064; 902 | 1,350; 2,778 | 200; 300 | 8,905 |
| no usual delay, and four parts in each tick | 41 | 608; 1,292; 314 | 1,669; 2,755 | 209; 310 | 5,891 |
| this page's, and proxies that hardly collect | 8 | 566; 1,124; 219 | 2,093; 3,373 | 205; 315 | 15,326 |
| no usual delay, and one part in each tick | 1 | 356; 688; 150 | 1,878; 3,255 | 212; 312 | 5,866 |

- **Away from the two publishes the last three runs are alike,** with seconds of 45 to 130 ms. We had guessed that the proxies' smaller heaps were the regression, since they collect more often. To stop that gained little, for 9 GiB. No driver collected in any run.
- **The bad seconds are the publishes', and the reads' wait in them is the drivers' own delay.** By estimate a publish to 113,000 takes 17 core-seconds. Four to six cores are idle in every second, the worst included, so the machine has less to spare than it seems to.
- **Renewals carry an invalidation to everybody within 2 s,** so no window can spread the first half of that work further.

## What a frame costs

One proxy with 16,000 idle sessions, by `perf stat` and the kernel's counters of TCP, for each KeepAlive and its renewal:

| | sends | receives | polls | readings of the raw clock | all system calls | switches of thread |
|---|---|---|---|---|---|---|
| proxy | 1.0 | 1.0 | 0.5 | 0.4 | 3.1 | 0.3 |
| drivers | 1.0 | 2.0 | 0.35 | 3.0 | 6.6 | 0.3 |

That is three packets, of which one is the bare acknowledgement of the renewal. None can be saved while a lease is counted from when its KeepAlive was sent. In `region` at 0.016, with one proxy:

| part of the profile, % | proxy | the workers' driver |
|---|---|---|
| sending, which on loopback also delivers the packet | 43 | 22 |
| receiving and polling, in the kernel | 13 | 9 |
| Go's scheduler and monitor | 7 | 8 |
| the lab's own work, with its cache hits | | about 27 |
| all the rest, of which nothing is over 5 | 37 | about 34 |

**So one send and one receive for each frame are 0.56 of what a proxy takes now.** To reach 0.7, two thirds of everything else would have to go. We cut none of it.

We did find that a connection's queue kept a frame for good once it had outgrown its first memory, with the answer in it. That was 16 MB of a proxy's 120, by its heap profile. Proxies take a tenth less memory in the table above.

## Weighed, and not built

| | gain, by the profiles | why not |
|---|---|---|
| One poller for all of a process's clients | a tenth of a driver's CPU | Real programs have one session, so only the lab would gain. |
| KeepAlives that ride on calls, and renewals on their answers | 4% of both | The master would be sent more of them. |
| Registered sockets and batches in `io_uring` | under a tenth of a proxy's | It is a second way to do all I/O. |
| P-256 for the key exchange | 72 µs against 97, measured, of a handshake's 550 | It is within the noise of a whole handshake. |

## A watcher's CPU, beside etcd's

3,000 watchers on one proxy, and ten publishes of 1 KiB a second apart, on three cores of a busy machine. Each figure is the CPU of a run less that of a run with no publishes, for each watcher and publish.
The first row is the mean of three runs, whose differences were up to a tenth. The others are of one.

| µs | proxy, or etcd's members | clients, with the lab | all | last watcher, ms |
|---|---|---|---|---|
| Bastion, with no other reads | 24 | 37 | **61** | 103 to 131 |
| with `fanout`'s 4.3 reads a second for each watcher | 38 | 56 | **94** | 153 |
| etcd, with no other reads, which would all be hits | 59 | 42 | **101** | 143 |
| three frames in C, [as measured earlier](fanout-window.md) on such cores | | | 43 | |

**So half of etcd's is 50 µs, and only 7 over the floor.** In like runs with reads, system calls were 64% of the proxy's time, and 40% of the clients'. Two packets in five are TCP's bare acknowledgements.
The largest part that is ours to cut is the misses: 0.28 for each watcher, which cost a third of the whole. Notice is short at this size, so there are more of them than in `fanout`.

The mark for reads is about misses too. By arithmetic the five healthy publishes make about 0.5% of `fanout`'s reads miss, and the 2.3 s for which the frozen cacher holds the sixth make 5%.
So its p99 is a miss's wait while every client misses, at 130,000 a second.

| | gain | |
|---|---|---|
| A client reads 1,536 bytes ahead, and not 512, so that the answer takes one `recvfrom` | none seen: its drivers took 2.01, 2.04 and 2.42 s against 2.24, 1.97 and 2.09 | built, and dropped |
| A miss waits for its entry's long poll | up to that third | Not built. Answers are paced, for over a second in `region`, and a read would wait as long. |
| While a silent cacher holds a write, the others get more notice, up to the end of its lease | nearly all of that 5% | Not built. It is a new rule for C12, and a cacher that woke early could no longer let the write go. |
