# The search for a voter never came back to its logged address

**Found by** a check of whether a restored cell and its ancestor can disturb each other, on the real programs.

**How it showed.** A cell needed a suspended voter, and the survivor's `--members` had the third at an address that was out of date. The third came back where the log had it, and the survivor never called it.

**Cause.** Once a replica [sought a voter at its listed address](../vouching.md), it went on until that voter said that it had not moved. But the voter says so only when it has been called.

**Fix.** The two addresses take turns of 6 s, until one answers.

**Test.** `TestVoterThatTheCellCannotDoWithoutIsSoughtAtItsListedAddress`.

**Cost.** A voter at a new address may be found 6 s later.

The search does not disturb another cell. A restored cell has another name than its backup's, so the handshake fails. Between cells of one name, every message but a refusal is dropped for its cell's id.
