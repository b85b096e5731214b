# A mirror said `following` though it had been altered while its source was down

**Found by** an independent test of mirrors. Release 0.8 has it too.

**How it showed.** With the source down, an administrator imported into the copy, or overwrote a file of it. The record still said `following`, and `promote` took it without `--partial`.

**Cause.** A runner watched the copy only while it followed the source. The record's digest would have shown the change, but only a runner with a source read it.

**Fix** (`mirror/altered.go`). `promote` tests the digest. A runner does so too whenever the record has stood still for 3 s, and marks it `copying`.

**Cost.** While the source is down each runner reads the copy's tree, without contents, for at most a tenth of its time. `promote` reads it once more.

**Test.** `TestCopyThatIsAlteredWhileItsSourceIsDownIsNotWhole`.

The same test found that `promote --partial` took any name that ended in 20 digits, such as a time in nanoseconds, for a queue's item. It now takes none that is over twice either cell's revision (`TestPartialPromotionTakesNoTimestampForAQueuesItem`).
