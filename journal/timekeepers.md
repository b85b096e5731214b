# How a master learns that its own clock has stopped

## The problem

A live migration pauses a machine with its clock. The master then sees no gap in its proxies' answers, and takes a client that is waiting to dial again for a dead one. That breaks P6.
[The first fix](bugs/stopped-clock-earned-no-grace-period.md) compared proxies' clocks, and waited for two of them if two happened to be answering.
In seed 505600433 at `1c4515cb` the master paused for 345 ms, and its only proxy was its own. A session ended 0.97 s early, though four followers were up.

## The rule

Followers and proxies answer with a reading of their clocks, and echo the master's. For each, the master keeps one number: the most by which that clock can lead its own.
The number may grow only by drift. An answer bounds the present lead from both sides, so it proves a stop, rules one out up to when it was asked for, or says nothing.

- A session expires at the end of its lease only once the followers of a majority have ruled a stop out. The expiry needs them to commit anyway.
- A proof from anybody breaks every streak. So does time that nobody who is answering can speak for, as when all the followers have restarted.
- A handover's note says what each clock should read. The successor's own reading shows its predecessor's stop, and the differences carry the leads over.

Readings ride on heartbeats and polls, so there is no new message or timer. Heartbeats go every 25 ms and proxies answer every 100 ms, so an expiry waits no longer than it did.
It no longer waits up to 1.5 s for a proxy that has died. Polls have readings too because a master announces itself only after a poll, so no streak is older than the first readings.

## Options

| option | what became of it |
|---|---|
| Treat a follower as a proxy, whose streak a gap in its readings breaks | Not built. Heartbeats that were held up before the stop can be answered during it, and fill the gap. The control `LeadFollows` is that. |
| Use the readings that pings of `1c4515cb` already have | Not built. They answer nothing, so a stop looks like a link that has got quicker. A pong's time of day is in whole seconds. |
| A poll of every follower each 100 ms | Built first. It added a timer and messages, and failed `TestMasterPollsOnlyAQuorumUntilOneOfThoseIsSlow`. |
| A follower that was silent for 1.5 s starts afresh | Built first. A master that had lost its polls for 13 s then gave everybody a grace period, and failed `TestSessionOutlivesARenewalThatTheMasterHeld`. It now starts afresh only if its lead has grown. |
| Keep the readings in every replica, so that a successor has its own | Not built. It still needs the note to learn of its predecessor's last moments. |

## What the model found

`model/timekeepers.pml` was written first. Its first run failed: we had let a follower speak for the instant of its first answer. A stop takes no time on the master's clock, so it can hide in that instant.
The second found a grace period that nobody had earned, when the way to a successor was slow and its lead therefore overstated. That costs only time, and the model now allows it.

## What it costs, and what is left

- Two numbers in each heartbeat's and poll's reply.
- A sole voter has only proxies to go by, and cannot tell one that has died from one that has yet to dial again. So when it loses its second proxy, the sessions of that moment get a grace period. Before, they got a wait of 1.5 s and no protection.
  A master beside followers of `1c4515cb` does the same, and each of those runs a proxy.
- Small stops add up, and are forgiven at 2% of the time that passes. A stop is missed only if it is shorter than a streak's timeout less 0.2 s, plus the quickest way to a follower.
- Nobody can notice a stop of a majority's clocks together, or of a sole voter's that no proxy elsewhere is answering. [The manual](../docs/guarantees.md#a-clock-that-stops) says so.
  Two of 12,600 further seeds met it, and failed in just the same way without this rule. In 675 a sole voter had only its own proxy, and in 13764 its other proxy was paused and cut off.
  So the simulator now overlooks the stop of a cell of one that no other machine had answered for 310 ms, for the sessions behind its own proxy, and nothing else.
  A review narrowed that: the stop counts again if another machine answers before the lease has ended. It also found that clients' clocks, which are in their KeepAlives, could report such a stop. That part is a known issue.

## A slow handover

In seeds 55601473, 205601662 and 505600970 a handover left a gap of 303 to 328 ms, where the shortest lease allowed 300. Dead clients with leases of 2 and 3 s got grace periods.
We first hoped that the rule above would end this, since it can tell a stop from a slow handover. It does not: to a client with a lease of 0.6 s, they are the same loss.

So a gap across a handover is judged by each session's own lease. That needs [no record of gaps](bugs/brief-handover-gave-a-dead-client-a-grace-period.md) after all. The successor looks through the sessions once, and cuts off those
that are affected, which later notes already pass on. The note gains only the shortest lease that the cell has granted. With the default shortest lease that search never runs.

With both changes applied to `1c4515cb`, all four seeds pass. So did 4,100 seeds from four of the simulator's ranges.

## A proxy's old reading

An independent test on the real programs froze the followers in turn, for 4 s each, while clients with leases of 3 s kept dying behind the master's own proxy. Some thaws gave them all a grace period, in `1c4515cb` too.
A relay answered a heartbeat with the time of its last step. If it woke to the heartbeats before its next tick, that was 4 s old, and the next true reading proved that the master's clock had stopped.
Now a heartbeat is itself a step. On crowded cores, 9 of 48 thaws did it before, and none of 48 after.
