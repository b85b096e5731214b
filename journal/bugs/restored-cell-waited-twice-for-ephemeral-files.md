# A restored cell waited twice for ephemeral files

**Found by** an independent test of the operator's tools.

**How it showed.** In a restore's third minute, a replica that had restarted became master. Joins and ZooKeeper's locks stopped for two more minutes.

**Cause.** The end of that wait was not in the log. A master inferred it from the wait for locks.

**Fix.** From cell version 7 the master logs it.

**Test.** The script `restore_ephemeral` of the master.

**Cost.** One entry for each restore.
