# Two rolls at once paused a cell of three

**Found by** [an independent review](../runs/review-of-installing.md).

**How it showed.** Each restarted a replica before it noticed the other, and writes waited for seconds.

**Cause.** A roll went only by status, which does not show what another is about to do.

**Fix.** Before each restart a roll claims every replica, in the order of their names. A replica keeps a claim in memory for 5 s, and the roll renews it. A second roll waits, for up to its timeout.
A replica of an earlier release takes no claim, so that case stays open.

**Test.** `TestSecondRollWaitsForTheFirst`.

**Cost.** One request a second to each replica during a roll. After one is killed, the next waits up to 5 s.
