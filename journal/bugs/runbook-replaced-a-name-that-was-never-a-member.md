# The runbook replaced a name that was never a member

**Found by** an independent test of the operator's tools, as a lead. It was then repeated on the real programs.

**How it showed.** With `r4` a voter already, `replace_member r33 r4` exited 0, at cell versions 6 and 7. The job would go on to stop and revoke whatever had that name.

**Cause.** [So that the job can be repeated below version 7](runbook-jobs-on-machines-with-their-own-set-up.md), it took any old name that the cell lacked for one that it had replaced.

**Fix.** It notes the cell and both names in the file `replacements` when it sees the old one as a member, and finishes by itself only what it finds there. At version 7 `member replace` decides the rest, by the cell's record. Below it the job refuses them, since a master of `10c139ec` only confirms that the new name is a member and the old one is not.

**Test.** `TestReplacingANameThatWasNeverAMemberFails`.

**Cost.** Below version 7, a replacement that was made by hand, or from another folder, cannot be repeated by the job. It stops, and says so.
