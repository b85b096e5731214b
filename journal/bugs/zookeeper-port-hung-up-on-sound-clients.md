# ZooKeeper's port hung up on sound clients when its memory was full

**Found by** independent tests of ZooKeeper's port, and of the guards between tenants.

**How it showed.** At a proxy of 512 MiB, most of 300 clients that sent bursts of writes were disconnected, and so were some of 3,000 that read one large node.
Forty frozen watchers got twenty sound ones disconnected. Of 300 watchers that moved from a dead proxy, 80 were hung up on at every try. Watches behind a long ACL held up other tenants' pongs.

**Cause.** Requests, results and events shared one pool, and whoever next needed any of it was closed. The pool for watches held a quarter as many as the proxy is sized for names.
An ACL was judged for each watch, and a turn counted watches and not that work.

**Fix.** Each of the three has its own pool, and a full one makes its principal wait (`zk/memory.go`, `zookeeper/room.go`). Sockets are read, and reads are sent, in the order in which they waited.
A stream offers no more events until some are sent. If the connection that holds the most has taken none for a second, that one is closed.
An ACL is judged once for each event and connection, and counts towards the turn. The pool for watches is four times as large.

With one pool, waiting would deadlock: requests wait for their replies, which wait for the stream. A first version did deadlock, since the later pages of listings waited for room that the earlier ones held.
An independent test then found that clients which were cut off within a packet kept their room, and held up sound writers for 42 s.
So the room leaves out a client that is slow to send a packet or to take its replies (`TestClientsThatStopWithinAPacketHoldUpNoOther`).

**Tests.** Those in `zk/memory_test.go`, `TestBusyClientsAreSlowedAndNotDisconnected` and `TestReadersWaitForRoomInTurnAndOnlyBehindTheirOwnPrincipal`.

**Cost.** At the smallest proxy one principal has at most about 330 reads at the master at once. The port's pools may take 213 MiB there, where they took 85.
