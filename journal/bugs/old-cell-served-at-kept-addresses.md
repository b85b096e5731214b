# An old cell served at addresses that its restoration had kept

**Found by** an independent test of the operator's tools.

**How it showed.** A cell of three was restored as five, keeping two addresses. Those two machines came back with their old settings and disks. Both cells took writes, and one id led to either.

**Cause.** A restored cell showed its ancestors when it answered, and when it called the addresses that it had left. Its ordinary calls to its members did not show them.

**Fix.** When the refusal of such a call comes from a cell that it has replaced, it calls again with its ancestors. It does so too when it rejects the certificate there, since lost machines are often revoked.
This needs no file, so later members do it too. The rule by which the old replica halts is unchanged, so no model was made.

**Tests.** `TestOldCellHaltsAtAnAddressThatItsRestorationKept` and `TestCallerTellsARejectedCertificateFromAnAbsentReplica`.

**Cost.** A restored cell makes two handshakes in place of one with a member whose certificate it rejects.
