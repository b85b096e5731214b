# An old cell served at addresses that its restoration had kept

**Found by** an independent test of the operator's tools.

**How it showed.** A cell of three was restored as five, keeping two addresses. Those two machines came back with their old settings and disks. Both cells took writes, and one id led to either.

**Cause.** A restored cell showed its ancestors when it answered, and when it called the addresses that it had left. Its ordinary calls to its members did not show them.

**Fix.** When the refusal of such a call comes from a cell that it has replaced, it calls again with its ancestors. It does so too when it rejects the certificate there, since lost machines are often revoked.
This needs no file, so later members do it too. The rule by which the old replica halts is unchanged, so no model was made.

A test of the fix found two gaps. Nobody called a kept address once its member had been replaced. And where packets had been dropped, the call waited for TCP, so the old cell took writes for 0.7 s.
So `restore` now saves every old address, and a founder calls each whenever it is not connected to a member there.

**Tests.** `TestOldCellHaltsAtAnAddressThatItsRestorationKept`, its sequel `…KeptAndThenLeft`, and `TestCallerTellsARejectedCertificateFromAnAbsentReplica`.

**Cost.** A restored cell makes two handshakes in place of one with a member whose certificate it rejects. For eight days it dials a member that is down ten more times a second.
