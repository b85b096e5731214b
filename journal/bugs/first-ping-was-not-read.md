# A ZooKeeper client's first ping was not read

**Found by** an independent test of ZooKeeper's port. It was mended once, and came back with [the rule that no pong goes unasked](presumed-ping-got-a-pong.md).

**How it showed.** A client sent 2,000 writes that the cell held, and then pinged each second. It got no pong, and was hung up on.
By reading, one whose replies came slowly got only the first, and then had about a second in which to save its session.

**Cause.** The server stops reading at 1 MiB of unanswered requests, and a small write counts for over 800 bytes. It presumes pings only for a client that has already sent a prompt one.

**Fix.** After a quarter of such a client's timeout the server reads on, as far as its next ping, while its principal has half of its share of the memory left. So the pong is for a real ping.
Also, each reply or event that goes to an unread client now earns it a renewal, as a pong does: the packet shows whether it has died. A socket that has been reset or closed counts as dead at once, where that took a second packet.

**Tests.** `TestAnUnreadClientThatHasNotPingedIsReadOnBeforeItGivesUp`, `TestAReaderPassesItsWindowOnlyAsFarAsAPingAndWhileThereIsRoomToSpare`,
`TestAnUnreadClientThatHasNotPingedIsRenewedWhileItsMachineTakesReplies` and `TestAPeerThatHasGoneIsUnreachableAfterOnePacket`.

**Cost.** One stalled connection may hold half of its principal's memory for requests. If it has died, its timeout counts from the reading of those, a quarter of a timeout later.

**A second fix.** A reader that has no memory to read on with now looks at the first 256 KiB in its socket, through one buffer that all share, and reports the pings there. It drops them when it comes to read them
(`TestAReaderWithNoRoomReportsEachPingInItsSocketOnce`). That costs a copy whenever more has arrived. It cannot see through TLS, works only on Linux, and is not done while a reader waits for its principal's share of the time.

**Still open.** Any other first ping is not found (`TestKnownIssueUnreadClientThatHasNeverPingedGetsNoPong`). With no reply to send either, we have nothing that tells the client from a killed one.
These were reasoned about, and not built:

| design | why not |
|---|---|
| TCP's own keepalives | A killed process's kernel answers them for as long as it has bytes to send. |
| A byte of urgent data | A middlebox that clears the flag puts it into the stream. |
| Renew for as long as the client may believe in its connection | A dead one would last two thirds of a timeout longer, and a live one would still reconnect. |

**Later.** [Another design](../zookeeper-pongs-in-order.md) replaced this one, and its tests.
