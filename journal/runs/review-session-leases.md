# An attack on grace periods, handovers and chosen leases

An independent review tried to break the rules of [session-leases](../session-leases.md). **It found no way to a wrong answer.** It found one way to lose a live session, three in which
handovers kept a lock from its next holder, a proxy that stayed lost, and one test that had become weaker. All runs were on a 32-core machine that was shared with other work.

## What broke

| | mended by |
|---|---|
| A KeepAlive from a proxy that could not hear the master began a new contact. If the proxy was back within 1.5 s, the session had no grace period, though its client had rightly left. One seed of 12,000 found it. The oracle for P6 missed it, and the one for sheltered runs caught it. The model has no renewal during a break, and still has none. | Only an answer to a heartbeat begins a contact. A lease that is granted before then has a grace period. |
| A proxy that was cut off while every member that it knew was replaced never found the cell again (seed 1627 below, and one more of those 12,000). | 515a485, from other work: while it has no master it asks its given addresses again. |
| Each change of master started a restore's waits again. With one every 50 s no lock was ever granted. | Each replica counts from the first entry of the restored cell that it applies. A field in the note would have covered only handovers, and this covers elections too. |
| A lock-delay that had run out, but whose end was not yet committed, was counted again in full. A sick master is slow to commit just when it resigns. | It stays in the note until its end is applied. |
| A proxy sent each new master the last KeepAlive of a connection that its client had left, and so renewed a dead holder at every handover. | It repeats only that of the session's newest connection. |

A sick master with no successor also made its note ten times a second, at up to 52 ms each. It now makes it once it has a successor, and the timer is gone.

The code for notes to and from earlier releases was removed, with its script and its mutant. Those releases pass the note in the log and this one in a message,
so neither ever sees the other's. Such a handover counts as an election, which is safe.

## What was reproduced and left

- **A late KeepAlive can take away a grace period.** A session's proxy was cut off, and 3 s later another proxy, which was answering, delivered a KeepAlive that was 13 s old. The session expired 12 s
  after that. P6 holds as it is worded, since the session was last heard through a proxy that answers. To ignore older stamps would break it for callers
  of the gateway, whose stamps come from the clocks of different gateways. [leases](../../docs/concepts.md#sessions-and-leases) now states the case.
- **While a proxy of an earlier release has clients, a holder behind any proxy that dies just before a handover gets a grace period.** Its lock moved after 50 s, and after 3.5 s once all proxies were new. That is stated too.

Read but not tried: if `--grace` is lowered, the shorter period applies to sessions that are already cut off.

## What held

- `bastion-lab sim --seeds 1-30000` at b07fe9c: no violation in 1,074,988 faults, with 39,594 handovers and 19,020 sessions that expired behind a lost proxy.
- Seeds 50,001 to 62,000, with the first mends, gave the two failures in the table above and no other. With both mended, 14,436 seeds from 70,001 on gave none.
- The simulator has too few sessions to fill a note, so 6,000 seeds ran with `maxInNote = 1`. No session or lock-delay ended early. In one seed a dead client found no room and expired late, as the docs allow.
- Three real replicas handed over 67 times, about once a second, and both proxies were frozen for 30 s of that. Three holders kept their locks: leases of 3 s behind a proxy
  of 7eb1e5a and behind a new one, and a client of 7eb1e5a. With only new proxies, a killed holder's lock moved after 3.5 s, or 8.6 s with a lock-delay of 5 s.
- By reading only: a note from a state that is behind the successor's, answers that are held and then dropped, sessions that end in steps, cells at version 1 and the gateway.

## Five seeds that had not been explained

Four had failed on a draft of 8b1fb5c whose parent was de5782d, and were replayed on that draft. None has to do with leases. Seeds 1 to 6,000 at 8b1fb5c itself gave only the fifth.

| seed | cause | shown by |
|---|---|---|
| 427, P8 | An expiring session had two claims on one lock, queued out of the order of their ids. The simulator's model granted one as it withdrew the other, as version 1 does. The state did not, and so was a revision behind. | With 01f8504 the trace is the same up to that step, and passes. |
| 449, P13 | The master's address came to lead to another cell. A proxy sent its calls on the new link before it had read the report on it. | With 89c3b11 the trace is the same up to that step, and passes. |
| 1754, P13 | The same fault and the same violation. | It passes with 89c3b11, though its trace then differs earlier. |
| 1627, recovery | A proxy was cut off while the only member that it knew was replaced. It never asked its given addresses again. | A real proxy was lost in the same way. With the simulator's part of 515a485, the seed passes on that draft. |
| 2324, P10 | The operator had left a replica dialling another cell's addresses, so the check of restarts did not apply. | It passes with the simulator's part of f06ad77. |

## Are the changed fault tests as strict?

| change | verdict |
|---|---|
| The simulator requires no fresh lease after a handover, and uses each session's own. | As strict as the promise, which changed on purpose. Every lease that was granted is still checked in true time, and a failover's grace period is followed through handovers. The grace period behind a proxy is checked besides. |
| `failover_handover`: 28.7 s became 28.1 s, and 12.2 s became 12.3 s. | As strict: both are exact. 30 s and 28.1 s make 57 s plus 2% for drift, which used to be added twice. The other is one heartbeat later. |
| The L5 mutant is caught by `handover_stall`. | **Weaker.** That script tells the master of a lag directly, and the 30 s stall of `peers_stalled_master` now earns a grace period anyway. With the line that notices a stall deleted, every test of `internal/core/master` and `internal/core/node` passed. The new script `stall_short` catches that, and the old mutant too. |
| The master's harness sends heartbeats. | As strict. Without them every session would get a grace period, which would hide an early expiry. Every mutant of L4, L5, F1, F2, R1 and the new rules is caught. |

This review changed one test itself. The last case of `restore_writes` now restarts the successor, since only a replica that has just started counts the wait again. It expects the same 8.2 s.
