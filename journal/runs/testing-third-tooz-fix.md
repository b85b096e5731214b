# Independent testing of the third tooz lock fix, and of two fixes to the runbook

## The tooz lock (3829b869 and 96c98fb7, with bcd812be as the control)

Everything ran against three replicas as separate processes.

- The earlier cases pass at 3829b869: blocks that end on other threads of a pool, a release that is repeated on another thread, and eventlet with `spawn_n` or an early import.
- Ten threads of two coordinators shared lock objects for 35 s, with early releases, retakes and shared grants, through four pauses of the quorum and four kills of the master.
  At 96c98fb7 there was no overlap in 4,247 pieces of work, and nothing was left held. The control had 55 overlaps in 4,826.
- Ten of sixteen directed cases fail. In eight, which the control passes, the lock is silently left held.
  The plainest are a block that acquires again after its session was lost, `ExitStack.push` after an `acquire`, and a block that ends while another thread's release of it is in flight, which spoils a later block.
- In the other two, which the control fails too, the end of a block frees the next holder's grant. In one, another thread is still releasing for the block (38 of 40 tries, with no fault).
  In the other, the block has lost its session, and ends on another thread of a pool.

A trial patch keeps a grant in the table while its release is in flight, counts a lost grant as not held, and decides a retake in `acquire`. It mends seven of the ten, with both wrong answers among them.
The driver's tests, tooz's own tests, the type check and the load pass with it. The remaining three make the same calls as the first bug, and leave the lock held.

## The runbook (as at 30f6c741)

Both first cases are mended. Cells founded as `dc.1` and `prod.20260101` were restored, the first also after its authority was replaced, and wrong names were refused before anything stopped.
With the proxy unreachable, every job refused to restore again. The new cell's write survived both `finish_restore`, after a reboot of all replicas, and a salvage.
Four reboots and four lost ssh answers around the start of the new cell lost nothing. A new cell with none or three of its replicas started could be salvaged.

One gap remains. The page says that the new cell was never started if there is no file `unfinished`. That is false in another checkout, and to restore again there lost an acknowledged write.

## Not tried

A release from a signal handler, gevent, a fork while another thread is in a release, and a restore with `PLAN` set.
