# Why a change was slow

## The problem

`bastion slow` named only cachers, and only those that the present master had waited for. Two histograms split the rest into "cachers" and "the log".
Tracing a bad second took a patched build, and a slow write can depose the very master that has the evidence.

## Timing a change

Each change carries a lap timer. A part that lets it go adds the time since the last lap to one of ten causes, from the time that the part already has. So the parts add up, and a change that goes round twice needs no case.

| option | why not |
|---|---|
| A time stamp for each stage | A change that is redone or deferred overwrites them. |
| Sample changes | The worst is the one that matters. |
| A tracing library | It allocates for each span, and the cores read no clock. |

Four parts are outside the master's sight:

- **An earlier connection.** A client whose server is lost, or has no master for long, takes its change elsewhere. Its first sending there says how long it has waited, which is believed up to a minute.
  So a client can lie its way into the worst rows of `failover`, under its own name, and of no other cause.
- **The proxy.** A full master gives no credit, so the wait is there. A call now says for how many milliseconds it has waited, for this link and before it. Under a millisecond that takes no bytes.
- **Refusals.** A change that is told to come again is a new call each time. A table of 4,096 slots remembers when each first came. A change looks there only within 5 s of some refusal.
  One that is never admitted would never be recorded, so each refusal past 100 ms is recorded as unfinished.
- **The poll.** A change may be quick until its reply is made, so it is judged as that leaves. Replies that have been held for 100 ms are folded together, since their requests' memory is in no pool by then.

The one new reading of the clock is for each turn that has replies, which is how `apply` is known.
All that is done for a quick change takes 54 to 55 ns and no allocation, in three runs of `BenchmarkQuickChange`. That has one change in each turn, and no cache misses. A change is 104 bytes larger.

## Keeping the worst

A ring of the last 32 changes is gone in a millisecond of overload. So one record stands for a second of one cause.
A list of the slowest would fill with one bad night, and hide the next day. So each cause keeps the records that are slower than all after them, which has the worst since any time, thinned to four.

## Through a failover

No decision rests on the records, so they are not in the log, which may be what is slow. A replica already sends each caller an empty message every 100 ms, and now adds the records that this caller has not had.
So there is no timer and no cell version, a replica that restarts is told all again, and `1c4515cb` ignores it. A deposed master also records what its oldest change was waiting for.
The last 100 ms of a master that is killed are lost.

When an inherited wait began needs no field. Its end is in the state, and is a cache lease after it was declared. That leaves out the time with no master, in which the cell's age stands still, and is wrong if the lease has been changed since.

## Wrong guesses

- Replies were first matched to the outbox by the time of its oldest batch. Shards' batches are not in that order, so they now go by the poll and the index that they need.
- With both followers paused for 3 s, a client waited 3.5 s and no record said so. The old master had committed its change, and the new one answered from the session's lane, which took no timer.
  Mending that was not enough. The client had also made a new connection, so no server knew how old the change was.

## What it said

Three replicas, a proxy and the load, as processes on two cores of a busy machine. The stalled disks were those of three replicas in a test's process.

| fault | the client's worst | the record |
|---|---|---|
| a cacher is frozen, and a second write follows the first | | `cachers 1.3s` and `behind 285ms`, each with that session |
| both followers are paused for 0.4 s | 407 ms | `commit 405ms`; the master's slowest sync took 2 ms |
| both followers are paused for 3 s | 3.06 s | `failover 3.1s`, and from the deposed master `poll 1s; unfinished` |
| all disks stall for 0.4 s | | `commit`, with a slow sync: `TestStalledDisksAreNamedAndALaterMasterStillKnows` |
| 40 writers, with a quota of 5 writes a second | 2.34 s | `refused 2.3s`; "over 100 changes a second refused" |
| 2,000 writers of 64 KiB | 3.26 s | `refused 1.8s, queue 836ms, share 560ms`; "has used its share of the master's 128 MiB" |
| 20,000 writers of 100 bytes | 615 ms | `queue 279ms, poll 22ms`. It counted about 48,000 slow changes where the clients counted 72,630: they were short of time themselves. |
| the master is killed while it waits for a cacher | | `cachers 1.8s, failover 629ms`; 617 ms of the wait was inherited |
