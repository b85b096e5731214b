# An unrelated import deleted the note of an unfinished one

**Found by** an independent test of [the fix for runs from another root](import-from-another-root-revived-items.md).

**How it showed.** An import to `/app` was killed between its note and its first item. An export with no items was imported there, and the note went. An import to `/app/q` then passed, and the repeat of the first brought back its finished items.

**Cause.** A note that counts no items is the same for every export, so any run with that root took it for its own.

**Fix.** An export with no items leaves it.

**Test.** `TestAnImportWithNoItemsLeavesAnothersNote`.

**Cost.** If every item is taken out of an export before its repeat, the note must be deleted by hand.

An export with other items still took such a note, until [the note named its export](imports-did-not-see-each-others-notes.md).
