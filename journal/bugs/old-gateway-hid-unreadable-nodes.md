# A caller could not tell that an old gateway had left out the unreadable nodes

**Found by** an independent test of the clients and connectors.

**How it showed.** During an upgrade, one `NextChanges` went to a proxy of `10c139ec` just after a file was closed to its caller. From then on the caller took a partial subtree for whole.

**Cause.** That release has no `unreadable`, and an absent list looks like an empty one.

**Fix.** An answer has `names_unreadable` if both its gateway and its master give the list. `Follow` sends a message whenever that changes.
The old gateway cannot be changed, and for the master to refuse it would break the programs that use it.

**Test.** `TestAFeedSaysThatItNamesWhatIsUnreadable`.

**Cost.** A field, which a caller that relies on `unreadable` must heed during an upgrade.
