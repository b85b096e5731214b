# What a call costs at the edge, and whether proxies can send fewer batches

For 5,250 changes a second the master read 17,900 batches from proxies. And in [a packed run](packed.md) a call took the session and relay cores some thirty allocations.

**In short.** The cores take a fifth less for a call. **A real proxy's CPU fell by only 2%, and it sends as many batches as before.**

## Kept: half the allocations

With many sessions each allocation misses the processor's caches, and so does each step into a map. So a frame and its parts are one allocation, as are a call and its request.
A session's first call in flight, and a client's first queued call, are in memory that those already have. An idle `share.Queue` keeps its last flow.

`BenchmarkEdge` has 50,000 real sessions on one relay, and counts its scripted master too. Two runs each, alternately, on a shared machine.

| | before | after |
|---|---|---|
| a write: allocations; µs | 28; 8.3, 8.5 | 15; 5.9, 6.8 |
| a change to a watched file | 52; 17.0, 17.9 | 35; 14.8, 14.5 |
| a relay's ms for 15,000 watchers of one file | 61, 61 | 55, 60 |

An answer is still an allocation of its own. A packed session keeps it, and would keep the whole frame.

## A proxy's CPU

`tallowmere` at 0.12 for 10 s, on six shared cores. With this and [the changes to fan-out](fanout-window.md), the proxy took 4.8, 4.5 and 4.7 s, against 5.1, 4.7 and 4.6 at `4cb00e58`.
In `region` at 0.25 on 32 cores the proxies took 577, 576 and 581 s, against 590, 591 and 593.

| part of its profile | |
|---|---|
| sending, which on loopback also receives the packet and wakes the client | 40% |
| polling and receiving | 10% |
| the relay, with decoding and encoding | about 23% |
| Go's scheduler | 7% |

Three fifths of the sending is renewals. So a relay that cost nothing would save under a tenth of the servers' CPU, where the mark needs a third. The rest of a proxy's follows from [the cache lease](cache-lease.md).

## Fewer batches: weighed, and not built

A proxy of the main job passes on a call about every 0.4 ms, and the master takes about as long to give credit. So most batches have one call, whose caller waits for it.

| option | gain | why not |
|---|---|---|
| Hold calls while a batch is out, as Nagle's rule does | a quarter of the batches, by arithmetic | It adds 0.2 ms to the mean call, and the tail of credit to its p99. [A nap](edge-at-size.md) made the same trade, and lost. |
| Hold acknowledgements until all of a proxy's cachers have given theirs | nobody waits | An invalidation has five cachers in `region`, among 15 proxies, so there is nothing to gather. |
| Credit that waits for the batch's reply | up to a quarter of the master's frames | The next batch needs it sooner two times in three. It is the master's to send, and belongs with one scheme of credit. |
| Space the batches of many principals like those of one | in a scripted test with a round trip of 5 ms, a wait of 0.61 ms, not 0.75 | Too little to touch the rule that protects them from each other (B3). |
