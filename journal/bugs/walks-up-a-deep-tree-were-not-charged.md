# Walks up a deep tree were not charged for

**Found by** an independent test of the connectors and guards.

**How it showed.** Below 30 nested ZooKeeper nodes with ACLs of 4 KB, a multi of 5,120 writes held every replica for a second.
After any change of readers, 64 feeds of those writes left another tenant without an answer for 57 s. Feeds of plain files at that depth deposed masters.

**Cause.** To record a change, or to judge it by today's rights, the state looked at every directory above it. Each look copied and hashed
the whole node, and the walk counted as one unit of work. Each change also kept its own copy of the ACL names above it, up to 87 MB for a revision.

**Fix.**

- A look reads only the readers. A ZooKeeper node has a seal for those alone, in two bytes that were padding.
- A revision's changes share the chain of names above them (`state/feedguard.go`), and a page remembers its verdict on each directory.
  Scans and counts of descendants use the same verdicts.
- A feed pays for each look and link. A write pays for its depth, both in its entry and in its principal's time.
- Likewise, each request had its lane's last reply hashed for nothing, which after a multi can be a megabyte. Now it pays for that.

**Tests.** `TestNoWalkUpATreeReadsZooKeepersACLs`, `TestARevisionRecordsEachDirectorysReadersOnce`, `TestADeepWriteIsNoSmallOne`,
`TestAReadPaysForTheCheckOfALargeReply` and `TestStaleChangesBehindALargeReplyAreSpreadOverTurns`.

**Cost.** A write to a path of about 15 levels or more, or of several kilobytes, counts as more than one, and may have to wait while other principals are calling.
So may the requests that follow a reply of over 32 KiB. No entry's result changes, nor anything that is stored.
