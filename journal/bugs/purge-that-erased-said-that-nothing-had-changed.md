# A purge that had erased said that nothing had changed

**Found by** a review of [the fix for purges beside release 0.8](purge-beside-release-0.8-left-the-secret-in-feeds.md).

**How it showed.** Below version 9, with a replica down or of 0.8, a purge erased the history and failed with `ErrInvalid` and exit status 2. Both mean bad input, which changes nothing.
A purge whose session ended, and a revert that met a conflict after its first transaction, also gave errors that mean no change.

**Cause.** No error meant "done in part".

**Fix.** A partial purge travels as an unknown outcome, which every release's clients understand, and exits with 3. In Go it is `ErrIncomplete` too, and so is a revert that has made some of its transactions.
Any other failure of a purge but a refusal is `ErrUnknownOutcome`. A revert's error still wraps its cause, since programs test for `ErrConflict`.

**Tests.** `TestAPurgeThatIsDoneInPartSaysSo`, `TestARevertFailsAndOpensNothingIfAnotherActsBetweenItsTransactions`.

**Cost.** One exported error.
