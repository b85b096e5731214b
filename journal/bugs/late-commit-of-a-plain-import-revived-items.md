# A late commit of an export's import brought finished items back

**Found by** an independent test of [the same fix for ZooKeeper](late-commit-of-an-import-revived-items.md).

**How it showed.** A paused proxy held an import's first transaction. A second run succeeded, and a consumer finished the queue. When the proxy went on, all five items came back.

**Cause.** That transaction was guarded only by the absence of its items and of the note, which held again.

**Fix.** The note is made first, by itself. So every transaction with items is guarded by one of its generations.

**Test.** `TestALateTransactionOfAStoppedImportRevivesNoItem`.

**Cost.** One or two more transactions. A late one can leave a note of no items, which the next import removes.
A command that was itself paused before its first write, and went on after another had finished, was still a new import, until [a later fix](imports-did-not-see-each-others-notes.md).
