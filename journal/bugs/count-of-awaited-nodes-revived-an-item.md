# A count of awaited nodes revived a finished item

**Found by** an independent test of the fix for imports that stop among equal numbers, which caused it.

**How it showed.** An import was killed in a queue, an item was finished, and one awaited name was imported by itself over a client's node. The whole import then exited 0, and the item was back.

**Cause.** That left the count of awaited nodes one too high, and the count was taken to show that none had been deleted.

**Fix.** The count excuses only names with the last number that was copied, or a later one.

**Test.** `TestACountThatIsTooHighRevivesNoItem`.
