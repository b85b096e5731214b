# The shape of the cores

## The problem

A simulator is worth only as much of the real code as it runs, and the peers' lease bugs were mostly in the glue: a
stalled leader acting on old timers, a check of leadership in one path and not another.

## What we chose

- **The glue is a core too.** The design named four cores. Two more hold what would have been untestable glue: `node`,
  which joins consensus, state and master, and `relay`, the proxy's logic. What is left in `replica` and `proxy` is queues.
- **One lease check.** The master core does not know that there is a master lease. `node` lets nothing out of it
  (replies, renewals, proposals, the passing of time) unless the lease holds. We had first meant to check on each path;
  this way no new path can forget. It also gives L5 for nothing: a gap between ticks means a stall *or* a lapse.
- **A master lasts one term.** On any change it is thrown away, not reset, so no timer or pending expiry can cross terms.
- **Names come from a diff.** A change is drafted against the tree, and the names to invalidate are those whose versions
  differ. The alternative, each operation listing what it touches, is where we expected to miss a parent or an ancestor
  made on the way. `TestTouchesNamesExactlyTheAnswersThatChange` compares it with brute force.
- **One counter** numbers instances, generations, listings, grants and sessions. Compare-and-swap is then safe across
  delete and re-create, a version can stand for its bytes, and a restore needs to raise only one number. The price is that
  generations do not count 1, 2, 3.
- **The state is in memory, and the store trails it.** Changed keys are saved every 100 ms with the applied position, so a
  hot file, or a session's last result, is written once however often it changed. Contents in the storage engine
  instead is a trade-off still to be built and measured.

None of these was measured against its alternative; they were chosen for what they make impossible.
