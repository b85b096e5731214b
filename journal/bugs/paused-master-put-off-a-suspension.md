# A paused master put off a suspension

**Found by** an independent test of the fix for a paused follower.

**How it showed.** A voter of five died, and the master was at once frozen for 30 s. After a later handover, the dead one was not suspended at 70 s, so a reboot of the rest needed a vouch. That happened in 6 cells of 10.

**Cause.** By its listening clock, the woken master had only just heard the dead voter. It said so, and the others dropped the silence that they had shared.

**Fix.** A replica counts its pauses when it says whom it has lately heard. The silence that it reports still leaves them out. All of 10 cells then suspended the voter in time.

**Test.** `TestPausedMasterDoesNotPutOffASuspension`.

**A second case.** A test of the fix found that a pong which waited out the pause was taken as fresh, as in `10c139ec`. `handlePong` now keeps the part of the pause that lies within that pong's round trip.
The test is `TestPongThatWaitedOutAPauseDoesNotPutOffASuspension`.
