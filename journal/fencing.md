# What a guard can promise

The plain recipe is to check the sequencer with the cell and then write. But the server can pause between the two as well as the holder
can: the check passes, the lock moves, the successor writes, and the first write lands on top.

| tried on paper | |
|---|---|
| check again after the write | It finds the damage, and does not prevent it. |
| keep the lock from moving during the write | The server would need a lease of its own, and can be frozen past it. |
| one mutex round the check and the write | Right, but one request at a time, each with a trip to the master inside. |
| **order the requests at the server** | Keep the highest number seen, and let a successor wait for those that it outranks. |

So the promise is about order at one server, not about the time at which the lock moved. The cell's check happens outside the mutex, and
may be of any age; the order does not rest on it. It adds three things: it refuses a former holder whose successor has not come, it
keeps forged numbers out of the marks, and it makes a disk needless, since a restart ends every request that had been checked.

- **Shared holders.** With one mark, the later of two shared holders would shut out the earlier, which still holds the lock. So there are
  two: the highest of any grant, and the highest exclusive one. A shared sequencer passes the cell's check, so `Write` refuses it by mode;
  and one of any other lock passes too, so a guard is for one path.
- **Forgeries.** Only the cell can verify a sequencer's tag. Bounding how far the mark may jump is no help: a restore makes it jump by
  2^48. A durable guard that is given a cell asks it whenever the marks would rise, which is once for each holder.
- **Crashes.** The marks are synced before the request runs. A crash between the two leaves them too high for nobody but the stale. A guard
  also syncs what it finds at its start, since the last process may have died between rename and sync. The tests copy the directory at the
  moment of the write; they do not cut the power.
- **A frozen holder in mid-request** would keep its successor waiting for as long as it slept: the very fault that fencing is for. So being
  outranked cancels the request's context, fails its HTTP reads and writes, and breaks its gRPC stream.

Each of these was taken out in turn, and a test failed or hung: the second look at the marks after the check, the wait for earlier requests,
their cancellation, the save, the durable guard's check, the HTTP deadlines, and the breakable stream.
