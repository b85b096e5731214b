# A large change's wait to be read did not count toward its shedding

**Found by** [independent testing](change-that-found-no-room-was-never-shed.md#what-stays-open) of the real programs. **Narrowed, and still open.**

**Cause.** A proxy sheds a change that has waited for half of its time, but counted only from when it had read it. A change that had spent the other half waiting for its connection's turn was shed after its caller had given up, with an unknown outcome.

**Fix.** For a large change, the wait for the turn in which it was read counts too (`wire.Conn.TurnWait`). As before, only a change that the proxy has never passed on is shed. Small changes, deletions and releases are judged as they were.

One principal had 100 clients with 16 writers each, of 255 KiB with deadlines of 2 s, for 8 s beside a light writer. They shared their cores with the cell. The figures are medians and ranges.

| | runs | made in time | unknown outcome |
|---|---|---|---|
| three cores, before | 8 | 420 (284 to 553) | 1,389 (615 to 3,365) |
| three cores, after | 8 | 550 (391 to 684) | 750 (603 to 1,591) |
| one core, before | 3 | 230 | 3,200 |
| one core, after | 3 | 233 | 2,886 |

With two writers each and deadlines of 10 s, nothing was shed before or after.

**Also tried:** to count all the time since the connection fell behind. That halved the unknown outcomes too, but a client that never lets its socket run empty would in the end have every change shed.

**What remains.** Waits for earlier turns, and in the client, are not counted. And a change that is read only after its deadline cannot be answered in time at all.

**Test.** `TestALargeChangesWaitToBeReadCountsTowardItsShedding` and `TestAFramesTakerIsToldHowLongItsTurnWasAwaited`. `TestKnownIssueChangeThatWaitedInItsConnectionIsNotShed` is still expected to fail.

**Cost.** A change that arrived during the wait is charged for all of it, and so may be shed though it could have been made.
