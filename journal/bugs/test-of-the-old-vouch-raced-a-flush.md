# The test of the old release's vouch raced a flush

**Found by** CI, where `TestKnownIssueVouchFromThePreviousReleaseLosesAWrite` once did not lose its write.

**How it showed.** At the end the upgraded replica waited for the suspended voter, instead of serving without the write. Its store was a few entries short of the suspension.

**Cause.** The test's. A replica excuses a voter only if its store has the suspension, which it flushes in the background. The test killed it some milliseconds after the commit.
The product allows ten seconds for that flush: it suspends after 50 s, and promises a minute.

**Fix.** The test waits until that replica has applied the master's entries, and stops it with SIGTERM, which flushes the store. The replica still loses its witness, and the test's verdict is unchanged.

**Test.** With a build whose flush starts 2 s late, the old test failed 2 of 3 runs and the new one none of 3. With the real build the new one passed 20 of 20, all at once on two cores.
