# A replica whose own address had changed counted a former member

**Found by** an independent test of the replicas.

**How it showed.** A name had passed to a new machine, and the removed one ran on an empty or damaged disk. Another replica had a new address in `--members`, or only a new spelling of it, beside the removed machine's.
It counted that machine as the member. One bad disk then lost an acknowledged write.

**Cause.** A replica that seems to have moved calls every member where its own list has it. [The earlier fix](former-member-stood-in-for-a-silent-voter.md) distrusted such an address only during a search.

**Fix.** One function now says where a member is called (`callAt`), and a disk with no id is distrusted whenever that differs from the log.
Such a disk also states its own address, so that an answer which comes long after the call is known too. And a member that says that it has stayed is called where the log has it.

A second test found that this kept out a true member whose address a list only spelled differently. So an empty disk that states the logged address is now called there, and heard if it answers there.
And a stated address counts against it only if this run has called elsewhere (`TestEmptyDiskThatClaimsTheLoggedAddressIsCalledThere`).

**Test.** `TestEmptyDiskIsNotHeardAtAnAddressThatOnlyAListHas`, with a mutant. The model's control is `FormerStandsIn`.

**Cost.** If a whole cell moves with an empty disk among them, that one needs `vouch --empty NAME=ADDR`.
