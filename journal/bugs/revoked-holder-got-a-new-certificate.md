# A revoked holder had a certificate from the new authority

**Found by** an independent test of the operator's tools.

**How it showed.** A replica was revoked between the first two steps of replacing the authority. Afterwards its directory opened connections.

**Cause.** The first step issues to every member, and the second only passed over those that were revoked.

**Fix.** The second step revokes them in the new authority too.

**Test.** `TestRunbook`, at "Replace the authority".
