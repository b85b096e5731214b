# An independent review of the last changes for failover and memory

It covered [a master with several faults](../several-faults.md), [clients that stayed](../leaving.md), [memory](../memory.md), and the sharing of a flush in `wire.Outbox`.
**It found no lost write and no wrong answer.** It mended five smaller faults of the system and two of the simulator. Each was reproduced in the pure cores or the simulator, and not on real processes.

## What broke

| | effect | mend | test |
|---|---|---|---|
| A proxy whose links drop large packets named the replicas that it could not reach. With one follower down, that was the dead one. | If no other proxy had a master, its clients' searches tried no living replica (P10). | It names them only if they are half or more. | `TestAProxyWhoseLinksKeepFailingDoesNotSendItsClientsToADeadReplica` |
| A read of the store was timed by the clock, through any pause of the process. | A pause of the whole cell, during a read, cost a needless handover. A master that is paused alone has been replaced already, so by our reading it only logs the wrong reason, and asks for 10 s to be the last choice of successor. | A gap between ticks counts for at most an election timeout. | `TestMasterThatWasPausedDoesNotBlameItsStore` |
| Consensus learnt the state's size only at the first save. | Every start cut the log to 64 MiB. If that replica became master soon, a follower that was 6 s of the main job behind needed a snapshot. | It is told at the start. | `TestReplicaWithALargeStateKeepsItsLogAtAStart` |
| A replica remembered one candidate's run for each member. | Two copies of one directory made it forget each other, and status named neither. Safety did not depend on that. | It remembers each run. | `TestTwoCopiesOfTheMasterAreToldWhy` |

## A client's last chance

With a sixth of its lease left and a KeepAlive unanswered, a client hung up and dialled again. On [a starved machine](two-cores.md) the handshake outlasted the lease.
It now dials the same addresses in the same order, but keeps its connection until it has the next, and a renewal ends the attempt (`TestAClientKeepsItsConnectionWhileItTriesANewOne`).

- It still hangs up first if a large frame is slowly on its way, since that would hold up the handshake too.
- The attempt is one round, with a second for each address. If that fails the usual timeouts apply.
- The Python client still hangs up first.

## Seed 2002

It fails at 66a331e and a95abf5, among others. Other commits give that seed another history. A client sent its Open twice, and the proxy that had carried the first was cut off for 6.5 s.
P6 gives that session 12 s and a grace period of 45, and it expired at 57.9 s. **The oracle was wrong**, since it allowed a grace period only after a change of master.

It now also allows one if a proxy that sent the Open answered none of the master's heartbeats for 1.5 s, at some time between the opening and the end of the lease.
It works that out from the messages, and not from the master's own records. The session must still be gone a second after its lease and one grace period.

| failed, of seeds 1 to 3,000 at 66a331e | old oracle | new |
|---|---|---|
| with a master that gives every new session a grace period | 2002 and 2574 | 2574 |

## A sweep

Seeds 7100000 to 7118999 ran at 4a5f5d0, and three failed.

| seed | cause | |
|---|---|---|
| 7112446 | As seed 2002, with a hung proxy. | It passes with the new oracle. |
| 7118239 | Several copies of the master's directory, as above. | The system is mended. |
| 7101510 | A member's disk was wiped, the member was removed, and every machine lost power before the stores had that. The cell rightly waited (P7), and status said to start the member or to vouch. The simulated operator could not do the first, as that would have made too many disks bad, and never did the second. | In just that case, after 15 s with no master, it now vouches for the sound disks. A master was elected 50 ms later. |

With all the mends but that for copies, seeds 7200001 to 7208000 passed.

## What was only read

We saw no fault in these, and ran nothing new against them: resignations that arrive twice or by the other connection, the shorter limit for a sick master's successor, trimming beside
a snapshot, the errors of `stateLoader`, reads whose fetches exceed the smaller cache, the slower measuring of the disk, the heap's size, and `Outbox.Flush`.

One thing has changed unannounced. If a store has both a record that cannot be restored and damaged contents, a start now reports the first, where it reported the second.
