# CPU goes on waking threads, so take turns

## The problem

At `85720a5` the servers took about ten cores for the main job, little less than ZooKeeper would. In a profile of a proxy
(`perf record -e cpu-clock -g`), Go's scheduler was 30% and the kernel's switching to and waking of threads a third. The relay's own
work hardly showed. A proxy of 15,000 clients gets a frame every 90 µs or so: too often to sleep for long, too seldom to stay awake.
Each woke a thread, that woke another to look for more work, and both went back to sleep.

Fewer KeepAlives would avoid it, but that is the [cache lease](cache-lease.md). So the aim was fewer wakings for the same frames.

## What we did, in order

Single runs of `bastion-lab run lab/workloads/tallowmere.yaml --scale 0.5 --set 'events: []' --set 'duration: 20s'`, held to 16 cores of
a 32-core Xeon virtual machine **whose other cores were compiling**. Trust the CPU more than the milliseconds;
[docs/performance.md](../docs/performance.md) has the careful figures.

| | servers' CPU, s | a proxy, cores | a driver, cores | steady p99, ms |
|---|---|---|---|---|
| `85720a5` | 117.5 | 0.71 | 2.06 | 26.2 |
| one goroutine polls a proxy's sockets; entries 2 ms apart; [the shelf](cold-start.md) (`a9814d0`), twice | 77.3, 79.1 | 0.30 | 2.06 | 15.6, 12.8 |
| huge pages (`a32757c`) | 65.5 | 0.25 | 1.66 | 192: others' tests had the disk |
| the driver wakes fewer workers (`11f3ca4`) | 70.7 | 0.27 | 1.50 | 10.3 |

The last change does not touch the servers, so the last two rows show the noise: about 8%.

**The poller** (`wire.Poller`) reads whatever is ready, lets the relay make one batch, writes, and naps for the rest of a
millisecond. The nap is 100 ns for each connection, so a small cell has none. Three things mattered beyond epoll itself:

- A socket must leave Go's own poller, or each frame still wakes a thread. So must the epoll descriptor, except while we are idle.
- Calls that cannot block are made without telling Go's runtime. Told, it wakes its monitor thread, which then polls every 20 µs.
- `crypto/tls` can be read again after an error that calls itself temporary. So TLS needs no second path.

The goroutine for each connection at first stayed, parked. It has since gone: its stack was 4 KiB of a proxy's memory for each client, and had to be scanned in every collection.

**Entries keep 2 ms apart** in a large cell. Each costs five syncs and some twenty wakings whatever it carries.
We thought of pacing only when entries are crowded, but unpaced entries carry one or two changes, so that rule would never fire.

**Huge pages.** Go does not ask for them, and Debian gives them only when asked. Our first way followed the heap as it grew and
collapsed its small pages (`a32757c`). In a restart that was a fifth of a replica's CPU, since every page was faulted in and then
copied. Now one untouched allocation is advised and freed at the start, and the heap grows into it (`8c754d3`).

**Go's monitor thread.** At scale 0.15 a quarter of a follower's CPU was `runtime.sysmon`. It stops while the process is idle, and each
sync starts it again at its fastest beat. One goroutine now sleeps without telling Go, so that the monitor never stops, and backs off
to its slowest. This is a trick that rests on Go's scheduler; if a release changes that, it costs only CPU. With the machine nearly idle,
at `--scale 0.15` for 12 s:

| | servers' CPU, s | write p50, p99, ms |
|---|---|---|
| before, twice | 34.5, 35.2 | 3.1, 7.5; 3.1, 6.0 |
| the monitor lulled | 27.4 | 3.0, 5.9 |
| and entries 2 ms apart from 10,000 sessions, not 20,000 | 24.7 | 3.5, 6.3 |

**Then back a little, for latency** (`4f2c8c0`). At full size an ordinary second's p99 was 9 to 11 ms. Turns of half a millisecond, and half the gap once five
changes wait, made that 7 to 10, and the median write 3.5 ms instead of 5.0. They cost a quarter more CPU there (204 s against 160, in 30 s; one run each).

## The lab's share

Drivers had every group in every process, so a writer waited in Go's run queue behind 15,000 woken readers, and for their
garbage to be collected. Real programs share neither. Each group now has drivers of its own (`ad02c9e`); [the peers did worse so](peers.md), and keep the old way.
Where memory is plenty a driver also puts off collecting until it has 7 GiB (`4f2c8c0`).
**That improves the figures without improving the cell.**

## Left

A master still spends about a third of its CPU on wakings, since each link has a goroutine that reads it. Its loop could poll
them itself, but would then also decode, and the loop is what limits a cold start.
