# A mirror said `following`, and missed what its runner could not read

**Found by** an independent test of mirrors.

**How it showed.** A runner with a client's certificate took over from one with an administrator's. Changes to a closed directory never reached the copy, and `promote` took it as whole.

**Cause.** Only a comparison counted unreadable nodes, and a runner that found a sound record made none. A feed names such nodes only as they come and go. In the destination they were not counted at all.

**Fix.** A runner that goes on from a record first reads the source's tree, and the feed from the record up to that. So it knows that nothing was hidden at any revision between. To compare at every turn
would have made the copy `copying` at each change of runner. A node of the copy that it may not read marks the copy `copying`, and ends the runner.

**Tests.** `TestRunnerThatMayReadLessDoesNotGoOnFromAnothersRecord`, `TestCopyWithANodeThatItsRunnerMayNotReadIsNotWhole`.

**Cost.** One reading of the source, without contents, at each turn of a runner that is no administrator there.
