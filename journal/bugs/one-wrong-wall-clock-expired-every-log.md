# One wrong wall clock made every log expire

**Found by** an earlier review, and listed as a known issue.

**How it showed.** A replica whose clock was days wrong was master, and the power failed. Every log then counted as expired, and the cell waited for a vouch.

**Cause.** A stamp rested on the master's clock alone. And a replica judged its log by its own clock alone, so with the longest log it could neither win nor let another.

**Fix.** Pongs tell the time, and a replica whose clock is over two days from most of the others' goes by theirs, if it is master or its log bears them out (`consensus/wallclock.go`). Clocks that are right to within a day are never corrected, so the expiry rule's argument is as it was.
A master whose own log has expired stamps again at once, which covers a clock that jumps just as it is read.

We did not take a plain median everywhere: two machines that boot in 1970 would keep a right one from being elected. At first a master too asked its log, but one wrong stamp of its own then bore it out for good. Nor did we date each log by its own replica's clock: a late message could renew an old one.

**Tests.** `TestOneWrongWallClockMakesNoLogExpire`, `TestStampOfAClockThatHasJustJumpedIsReplacedAtOnce`, and two that see that right clocks are left alone.

**Cost.** Seven bytes in each pong, and a reading of the wall clock at each of a master's ticks. If most clocks are wrong alike, a right master now stamps as they would.

**One against one.** At first neither could be corrected where only two voters were up. Now the log breaks the tie, but only while the cell has a master, since only then is it known to be fresh.
Otherwise one clock that had gone back with its disk could renew an expired log. `TestLogBreaksATieOfWallClocks` shows it. A clock that is wrong from its process's start is corrected only once that has seen a master.
