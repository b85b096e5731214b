// Package bastion is the client of a Bastion cell: a small tree of files and
// advisory locks, replicated five times, with a cache that is never stale.
//
// Dial opens a session. From then on the library keeps it alive, reconnects,
// and retries through failovers; an application sees only that a call took a
// little longer. Every operation is linearizable, cached reads included, and
// every change takes effect at most once.
//
// A session is Safe while its lease is confirmed. If it cannot reach the cell
// for a whole lease it is in Jeopardy: reads fail, and it must not act as the
// holder of its locks. Within the grace period it is either Safe again, with
// all that it had, or Expired. If the cell is back by then, but too crowded to
// answer, it waits on for at most another lease and grace period. Client.Lease tells of each step, and
// Lock.Context gives a context that ends as soon as a lock is in doubt. To elect a
// leader, use Lead in package election.
//
// A holder can be frozen between checking its lock and using it, so a lock
// alone protects nothing outside the cell. Send the lock's Sequencer with each
// request, and have the receiver Check it; guard writes to the cell with IfHeld.
//
// Everything in this package is safe for concurrent use.
package bastion
