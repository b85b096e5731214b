# A step of a master's wall clock misdated the log

**Found by** an independent test of the core, with a wall clock for each process.

**How it showed.** With one of three replicas down, the master's clock stepped by 9 days. A minute later the follower took the wrong time for good, and as master dated every log by it. After a power cut the cell needed a vouch. In a whole cell the same happened if the power failed within 0.4 s of the clock's being put right.

**Cause.** A step makes the log look expired, so the master stamps at once. It took the reading for its next stamp then, before any pong had shown the step. That stamp was soon replaced, but meanwhile it bore the wrong clock out, and a tie that had been broken was never looked at again.

**Fix** (`consensus/wallclock.go`). Each reading for a stamp is itself compared with the times that the last pongs told, carried forward on the monotonic clock. So no step can come between the comparison and the reading. And while there is a master the log decides a tie afresh at each pong, so one wrong stamp from an earlier release does no lasting harm.

The next independent test paused the master for 3 s while its clock stepped. No pong was then recent, and the reading was taken as it stood. It is now compared with the last pongs, however old (`TestStepOfAMastersClockDuringAPauseDoesNotMisdateTheLog`).

**P13 is as it was.** Clocks that are right to within a day are still never corrected, with one exception: a master that was frozen unawares takes a reading that is too early. An early stamp only makes a log expire sooner. We did not carry the pongs forward for the calendar too, which would have been simpler: a machine that had been frozen for a week would then have found its log young for up to 2 s.

**Tests.** `TestStepsOfAMastersClockNeverMisdateTheLog`, `TestFollowerGoesBackToItsOwnClockOnceAWrongStampIsReplaced`, and `model/dates.pml`, where the old rules are the controls. `TestLogsExpireAtOnceWhenAllClocksStepTogether` guards the calendar.

**Cost.** When all clocks step together, the log takes one more stamp to be dated again. A new master with one other voter now lets the log break a tie for its first stamp, where it used to begin a pong later.
