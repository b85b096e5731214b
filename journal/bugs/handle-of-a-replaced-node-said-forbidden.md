# A handle on a deleted node said "forbidden", if its successor was

**Found by** an independent check of the promises (R59).

**Cause.** The master tests the ACL of the node that now has the name, and the client passed that refusal on.

**Fix.** A refused read gave the node's instance only to those who may write it. It now gives it to those who may list its directory too, whom a feed already tells when such a node comes and goes.
After a refusal, a handle asks for that, and says `ErrGone` if it differs. No entry changes.

**What remains, by design.** A caller with no right to the new node or to its directory still gets `ErrPermission`. Any other answer would tell it of a change after it had lost its rights.
A change that names an instance without a handle, as Python's `if_instance` does, gets the cell's refusal as before.

**Test.** `TestHandleIsGoneThoughItsSuccessorIsForbidden`.

**Cost.** One more round trip for a handle's call that is refused. Whoever may list a directory can learn the revision at which each child was made.
