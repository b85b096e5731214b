# A mistyped member of a restored cell could not be removed for a minute

**Found by** an independent test of [the fix that protects the history's only copy](member-changes-lost-the-history.md).

**How it showed.** `member remove` of a member at whose address nothing had ever run timed out: it "may have the only copy of some of the history".

**Cause.** A restored history begins with a hole, and any member that had not said that it lacks it was waited for.

**Fix.** A member that is still joining, and does not answer, may leave once one that stays is copying nothing. One that has offered some of a hole keeps the others copying, and so is still waited for.

Rejected: taking a hole as lost for good once every peer has said that it lacks it. A replica that is behind may have an old list of peers.

**Test.** `TestNoMemberLeavesWithTheOnlyCopyOfTheHistory` has four more cases.

**Cost.** A joining member that does have the only copy, and stops before it has said so to a running replica, is removed without the minute's wait.
