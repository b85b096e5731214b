# The lab deleted the logs of runs that failed

**Found by** a review of the failures that had been put down to a starved machine. Their logs were gone, so none could be traced.

**Cause.** A workload kept its logs only with `--keep`. Torture kept them after a violation, but not if it failed before its first fault.

**Fix.** Both keep them after any failure, unless they were interrupted.

**Test.** `TestRunThatFailsKeepsItsLogs`.
