# A stopped import's late commit brought finished items back

**Found by** an independent test of the clients and connectors.

**How it showed.** An import from a ZooKeeper stopped because its proxy was paused. It was run again, and a consumer finished the queue. When the proxy went on, 128 items came back. If it was the command that was paused, 489 did.

**Cause.** A new node's only guard was that it is absent.

**Fix.** Every run that has work writes the root first, and its later transactions check that nobody has since. So a client that sets the root's data also stops an import, and the root's watchers hear of each run.
A run's first transaction has only the root's own guard. In an ordinary `import`, the first that has items is guarded by the absence of the note, which holds again once another run has finished: it then counts as the start of a new import.

**Test.** `TestARunThatAnotherHasOvertakenMakesNoNode`.
