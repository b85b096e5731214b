# A wiped former member stood in for a silent voter

**Found by** an independent test of the replicas.

**How it showed.** A member's name had passed to a new machine, and the other two still had their first `--members`. One was suspended, and returned while the new machine was down.
The former member ran on an empty disk, and after a true vouch it was admitted as the member. The real one and one old disk then elected a second master.

**Cause.** [The search for a lost voter](../vouching.md) believed whatever answered at an address that only `--members` had.

**Fix.** A disk with no id is not heard at such an address until it has had `vouch --empty`. Status gives both addresses, and says when that word is true. The model's control is `FormerStandsIn`.
At the address that the log has, an empty disk is the member's own, and needs no word.

**Tests.** `TestDiskWithNoIDIsNotHeardWhereAVoterIsSought` and `TestDiskWithNoIDSaysSoUntilItIsVouchedFor`.

**Cost.** One more command, when a lost voter is started at a new address beside a suspended one. That replica must run this release.
