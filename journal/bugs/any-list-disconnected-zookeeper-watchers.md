# A change to any list disconnected its principal's ZooKeeper watchers

**Found by** an independent recorded check, before the rule was released. Reading the code for the fix found the second fault.

**How it showed.** A principal was dropped from a list, and lost every connection that had a watch, whatever that list guarded.
And a master that had just loaded its state gave events across a change of rights that it had no record of, so a watch could sleep through that.

**Cause.** Events shared the feeds' history of all lists, and any departure ended the principal's stream. That history is not saved.

**Fix.** ZooKeeper's events have their own history, of the lists that its nodes have had (`state/zkrights.go`). A load works out from the generations when those rights last changed.
A departure no longer ends the stream. Each connection reads its watched nodes again, and is closed only if one may have been out of view.

**Tests.** `TestAChangeToAListDisconnectsOnlyTheWatchersThatItConcerns`, `TestAWatcherIsDisconnectedIfItsRightReturnsBeforeItsNodeIsReadAgain` and `TestALoadedStateRefusesEventsFromBeforeAChangeOfRights`.

**Cost.** One read for each watch of a principal that leaves such a list. A recursive watcher is still disconnected then, since only a walk of its subtree could show that it has lost nothing.
