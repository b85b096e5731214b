# A frozen client with a backlog keeps its session

**Found by** an independent test's lead, in which a frozen kazoo client kept its ephemeral node for over 25 s.

**How it showed.** kazoo, with a timeout of 6 s, began 20,000 alternate reads and writes under a quota of 100 or 200 writes a second, and was stopped. Its node lasted 15 to 20 s. With no quota, or only writes, it lasted 8 to 9 s.

**Cause.** The server stops reading at 1 MiB of unanswered requests, and [renews the session meanwhile](zookeeper-clients-waited-for-their-own-packets.md) for as long as the client's machine takes packets. A frozen process's kernel does.

**Not fixed.** A live client's next packet would be behind the same backlog, much of it in the client's own kernel, so the two look the same until that is read.
To read on for every client would move the limit from 1 MiB to about 10, and let any busy connection hold half of its principal's memory. We did not build it.

**Test.** `TestKnownIssueFrozenClientIsRenewedWhileItsRequestsWaitUnread`.
