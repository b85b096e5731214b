# A wall clock that was 49 hours ahead made every log expire

**Found by** an independent test of the core.

**How it showed.** After a power cut, five replicas waited for a vouch. With 72 hours they did not.

**Cause.** [A clock is corrected](one-wrong-wall-clock-expired-every-log.md) only when it is 50 hours from the others', but a log expired when it was from 48 hours in the future.

**Fix.** The second bound is now derived from the first, and is 51 hours. Clocks that are right to a day reach neither.

**Test.** `TestOneWrongWallClockMakesNoLogExpire`, with errors on both sides of each bound.

**Cost.** A clock that has gone back by 48 to 51 hours is no longer noticed by its log.
