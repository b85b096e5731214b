# A restore in the middle of an upgrade founded a cell that never served

**Found by** an independent test of the operator's tools.

**How it showed.** With one machine upgraded, the runbook's restore stopped the cell, prepared every replica, and failed after six minutes. Status blamed the members or the backups.

**Cause.** Each release founds at its own newest cell version, so the founders' first states differed.

**Fix.** `may_restore` refuses before anything is stopped, unless the machines have one release, and says how to give them that. Status names releases among the causes.

**Test.** `TestRunbookStopsAtAnError`, "an upgrade is half done".
