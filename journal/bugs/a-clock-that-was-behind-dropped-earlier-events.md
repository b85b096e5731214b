# A master whose clock was behind had earlier events dropped

**Found by** an independent reading of [the fix for clocks that are ahead](wrong-clocks-hid-and-kept-events.md), and confirmed by the test below.

**How it showed.** Events with right dates went long before their age, after a master's clock had been far behind.

**Cause.** Of a young file and old ones behind it, expiry believed whichever spanned more time. A quiet cell's files span almost none, so a 32nd of the age was enough.

**Fix.** An old date no longer outvotes an earlier file. That goes early only if it is dated in the future, or if the dates of later files run through the whole age up to now, with no leap of over a 16th of it (`countOutlived`). That shows the time to have passed whatever the clock's error, and a clock that was behind leaps when it is put right.

Rejected: how long this process has had the file, which each restart forgets; and passing only files from the future, by which one event that was ahead by under the age would keep later ones for that much longer.

**Tests.** `TestAClockThatIsBehindForLongHasNoEarlierEventDropped`, and the two of the earlier fix, unchanged.

**Cost.** If a master was ahead by less than the age, and the history then has no date for a 16th of the age, later events stay longer by as much as it was ahead. As in 0.8, the events that a clock which is behind has dated go by those dates once all before them have gone. Events from the future can go early if a clock that is far behind follows them.
