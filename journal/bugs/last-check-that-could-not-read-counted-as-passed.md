# A last check that could not read counted as passed

**Found by** an independent test of [the fix that added that check](clean-stop-did-not-check-a-sole-voters-store.md).

**How it showed.** A bit flipped in the manifest of a cell of one. Then it got SIGTERM while it had no descriptors, or its store's folder refused a flush. It exited with no rebuild, and the next start set its only data aside.

**Cause.** The last checks of the store, the log and the labels took any error but damage for a pass. And a store that any failure has stopped gives no view, so it was not checked at all.
The tester also saw this after a failed write to the log. That alone does not do it, in a test or on the real program. It takes a fault that has stopped the store as well.

**Fix.** `keepChecking` repeats a last check while descriptors or the kernel's memory are short. `Store.CheckStopped` opens a stopped store's files read-only, and checks them as a start would.
`RewriteLabels` no longer passes over a label that it could not read.

**Test.** `TestCellOfOneRepairsDamageWhateverElseFailsAsItStops`. Five of its cases fail without the fix. The two in which only the log fails passed already.

**Cost.** A cell of one that is out of descriptors does not exit until it has a few, even if its data is sound. It has closed its clients' connections by then, and its log says why it waits. A second signal ends it.

## Two leads that we left as they are

- **A rebuild that the disk keeps refusing does not end at SIGTERM.** The real program did that under a limit on the size of files, and a second SIGTERM ended it. To exit at the first would lose the only sound copy.
- **A replica that fails just after a signal still waits for its HTTP callers' changes.** That is from reading. The wait has the bound of any stop, and the process is exiting anyway. Its checks and its rebuild do not wait for it.
