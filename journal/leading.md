# One call that leads safely

The README showed a loop over `Term.States` that called `serve` in its body. Most servers block, and a loop that is blocked sees no
change of state. An independent review froze such a leader for 14 s: it woke and served beside its successor. The library had known
of the jeopardy all along, but the shortest program never asked. `election.Lead` now makes the shortest program the safe one.

The options below were weighed on paper. Only the chosen ones were built.

## A context that notices a freeze

| option | |
|---|---|
| A goroutine waits on `Client.Lease`, and cancels. | In a process that has just woken, the application can run before that goroutine, and finds its context live. |
| A context with the lease's end as its deadline. | A deadline cannot move, and the lease is renewed every 2 s. It also depends on a timer. |
| **`Err` and `Done` read the clock, and the client cancels within the step that enters jeopardy.** | The first look after a freeze finds the context ended. |

- The context reads the lease's end from an atomic, not under the client's mutex. Cancelling a context calls its parent's `Done`, so with
  one lock's context derived from another's the client would have deadlocked on itself.
- The client cancels before it fails any call for the same reason. Otherwise a function could get `ErrJeopardy` from a read, return it while
  its context was still live, and so resign by accident.
- Go's timers do not count time for which the machine is suspended. A client that has lock contexts therefore looks at the clock every
  100 ms. No test suspends a machine.
- A derived context cannot be made to read the clock. It ends when the client's timer fires, a moment after the waking. The sequencer covers
  that moment, as it covers a freeze just after any look.

`TestLockContextNeedsNoTimerToEnd` holds the client's mutex, so that no timer can act, until the lock has moved.
`TestFrozenLeaderDoesNotServeBesideItsSuccessor` stops a real process, and has a request waiting for it when it wakes.

## Whose session

`Lead` must open a new session when one expires. It could have taken the cell's address and owned every session. It takes a client instead,
like the rest of the package, so that credentials are given in one place and `bastiontest` can cut the leader off. The cost is that the caller's
client can be dead while the function runs, which is why `election.Client` exists. `Client.Redial` also carries over the replicas that the old
session had learned of, since a leader may run for longer than the addresses that it was started with.

## Jeopardy keeps the lock

Resigning in jeopardy would be simpler, but then every outage of the cell longer than a lease would change every leader at once. So the function
is stopped and the lock is kept. What the function returns after its context has ended is ignored, because nil then usually means "stopped as
asked" and not "finished". A job that finishes in the very moment of jeopardy is therefore run again.

## An evicted waiter

An evicted session could still be granted a lock, lead for the rest of its lease, and then keep others out for its lock-delay. Now the entry that
evicts it also withdraws its waiting claims, and it is refused new ones. Turning it away only when its turn came, as for a waiter that has lost its
rights, would have told the client `ErrPermission`, on which `Lead` gives up. It is told `EXPIRED` instead, which every client already handles by
opening a new session. That client gives up its other locks before the cell does, which is the safe order.
