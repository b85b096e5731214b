# A stopped import's late commit brought finished items back

**Found by** an independent test of the clients and connectors.

**How it showed.** An import from a ZooKeeper stopped because its proxy was paused. It was run again, and a consumer finished the queue. When the proxy went on, 128 items came back. If it was the command that was paused, 489 did.

**Cause.** A new node's only guard was that it is absent.

**Fix.** Every run that has work writes the root first, and its later transactions check that nobody has since. So a client that sets the root's data also stops an import, and the root's watchers hear of each run.
A run's first transaction has only the root's own guard. An ordinary `import` has [a fix of its own](late-commit-of-a-plain-import-revived-items.md).

**Test.** `TestARunThatAnotherHasOvertakenMakesNoNode`.

A test of the fix found that a later run from a wider or narrower root stopped nobody. That has [its own fix](import-from-another-root-revived-items.md).
