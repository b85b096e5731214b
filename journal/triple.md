# Three times Tallowmere on one machine

The targets, for `bastion-lab run lab/workloads/tallowmere.yaml --scale 3` on 32 cores: no violation, lost session or needless election; a
worst second of 1,000 ms; a steady p99 of 50 ms.

**Both speeds are missed.** In the last try nothing was lost, but the worst second was 2,281 ms, the steady p99 1,611 ms, and reads were
a minute and a half behind. The machine is too small for the clients and the cell together. The largest scale at which we saw all the targets hold is **1.25**.

Each figure is from one run, on an otherwise idle virtual machine with 32 cores of an AMD EPYC; each try had a fresh one, and they were not equally fast. From try 2
the servers' metrics were being read. Other changes to the servers landed between tries. No run that was checked had a violation.

| try | scale | after | lost | worst second, ms | steady p99, ms | read p99 | |
|---|---|---|---|---|---|---|---|
| 0 | 3 | | | | | | Masters were deposed one after another. Stopped, unchecked. |
| 1 | 3 | 1; drivers at nice 10 | 11,722 | failed | failed | 149 s | 249,330 operations failed |
| 2 | 3 | the same | many | | | | Stopped at 24 s, unchecked. |
| 3 | 3 | 2; drivers and proxies at nice 5 | | | | | No errors, but changes 29 s behind. Stopped at 30 s, unchecked. |
| 3 | 2 | the same | 0 | 586 | 357 | 30 s | |
| 4 | 1.5 | 3 (`628797c`) | 0 | 418 | 189 | 18 s | The host withheld up to 4.2 cores. |
| 4 | 3 | the same | 459 | 6,644 | 5,136 | 130 s | 109 operations failed |
| 5 | 3 | 4 | some | | | | Changes up to 20 s behind. **A needless election**, 39 s after the timed part; we do not know why. Our own time limit cut the check short. |
| 6 | **3** | the same, on `fa0bafa` | **0** | **2,281** | **1,611** | **115 s** | No operation failed. The longest gap was 272 ms. |
| 6 | 1.25 | the same | 0 | 269 | 27 | 5.7 ms | |
| 6 | 1 | the same | 0 | 281 | 15 | 3.5 ms | |

Tries 5 and 6 differ in nothing that was meant to help, so **one clean run does not show that scale 3 is safe from loss**. Scales 1.5 and 2 were not run again.

## 1. Every cache hit woke a goroutine

At scale 1, on a Xeon, the drivers took 7.8 cores to the servers' 6.5. Half of a driver was its hits, at 9 µs each, mostly in misses of the processor's
caches. Over a fifth was Go's scheduler and monitor.

The dispatcher now does hits itself, by reading with a context that has ended, and only misses get goroutines, 256 at once (`driver/reader.go`).
So a backlog of reads can take one thread, and not 2,000 goroutines in front of the KeepAlives. Every answer is still summed and recorded.
A hit takes about 5 µs on the EPYC. **We have no before and after on one machine**, and the drivers still take 9 of its cores at scale 1.

## 2. A starved driver began more than it finished

We suspected the disk, and then the master. But in try 2 a sync took 2 ms and a commit 17 to 33, while changes took 30 s: they were waiting in
the drivers. Half the CPU of those that write went on their connections, and over half of that on making new ones. Their pongs lay unread
behind thousands of goroutines, so they left good proxies, and lost sessions on the way.

A client now looks in its socket before it leaves. A busy pool lets what can run go before it begins more. And a dispatcher that is
behind stops drawing arrivals, where it had queued up to 20 million. They are timed from when they were due, as before.

## 3. The master took its turn with everybody else

A nice value of 10 for drivers ended the elections, but favoured proxies over their own clients. With both at 5 the master answered only 20,000 reads a second
while proxies held megabytes of calls; we take it that its loop was waiting for a core. With both at 15 it answered up to 84,000. So past 3,000 sessions a core
the lab runs drivers and proxies at 15, whatever the system: **that is the lab's help, not the cell's**. A group's changes also
count against its drivers on top of its sessions, which gave the writers three and not two.

## 4. Pings doubled the traffic, and drivers collected in the cold start

In try 4, timers' writes to sockets were over a third of a driver's CPU. We took many for pings, after renewals that lay unread; a client now does not ping while it has
bytes to read. The errors began just after collections of up to 2.7 s, so a driver now puts those off if it can have 3 GiB, where it needed 4.
We did not separate the two.

## What is left

Cores, in the timed part of try 6:

| scale | replicas | proxies | drivers | idle | reads a second, of those offered |
|---|---|---|---|---|---|
| 1 | 3 to 4 | 2.9 | 9 | 15 | all 400,000 |
| 1.25 | 3 to 5 | 3.9 | 11 | 11 | all 500,000 |
| 3 | 7 to 11 | 7 | 12.5 | 3 | 100,000 of 1,200,000 |

- **KeepAlives take nearly half the machine.** In try 2, with 125,000 a second and little else getting through, proxies and the drivers' timers and sockets took
  about 14 cores. That is some 110 µs for each, much of it the kernel's TCP, at both ends. Only a longer [cache lease](cache-lease.md) would cut it by much.
- By arithmetic the missing hits need 6 cores more. So a steady state needs about 36 busy cores, before any cache is filled. Linux kept
  5 or so idle at scale 2, even with readers behind; we did not find out why.
- **The cell is not what is slow**: in try 6 the master took 20 to 40 ms for a change, on average, where the caller's median was 314.
- From scale 1.5 the master sent snapshots to replicas that had been struck, so 256 MiB of log is then too little for an absence of 10 s. That costs CPU when there is least.
