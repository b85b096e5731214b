# The test of the old release's vouch raced a flush

**Found by** CI, where `TestKnownIssueVouchFromThePreviousReleaseLosesAWrite` did not lose its write.

**How it showed.** At the end the upgraded replica waited for the suspended voter, instead of serving without the write. Its store was a few entries short of the suspension.

**Cause.** The test's. A replica excuses a voter only if its store has the suspension. The store trails the log by 100 ms or more, and is flushed in the background. The test killed the replica sooner than that.
The product allows ten seconds for it: it suspends after 50 s, and promises a minute.

**A wrong fix.** We first waited until the replica had applied the entries, and stopped it with SIGTERM. That passed 20 of 20 runs on two crowded cores, where every step is slow.
An independent review saw it fail 9 of 18, and we then saw 10 of 12 on idle cores. A stop flushes only what the store has been given.

**Fix.** The test stops the replica and reads its store. If that is short, it starts the replica and stops it again. The replica still loses its witness, and the verdict is unchanged.

**Test.** It passed 40 of 40 beside those 12. With a build whose store trails by 6 s it passed 12 of 12, each after two more starts.
