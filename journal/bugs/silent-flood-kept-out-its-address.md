# A flood of silent connections kept out others at its address

**Found by** [earlier work](stranger-keeps-out-its-own-address.md), which listed it as open. **Narrowed, and still open.**

**Cause.** When the strangers' places were full, and none had stalled for 2 s, the newest connection was refused. To evict the oldest instead would let a crowd cut off all its own handshakes.

**Fix.** Of an address's connections that have yet to send a whole hello, the newest eighth revolve: the oldest of those gives way (`fair.EvictingPool.TakeInLine`). An honest caller sends its hello as it connects, and from then on keeps its place as before.

A real proxy in TLS had 1,024 places. Beside 8,000 silent connections a second, 100 Go clients dialled it from the same address. Before, 23 had a session within a second, by 557 dials. After, all did, by 100.

**What was tried first** was to let handshakes revolve too, which would also help against a flood of hellos. But that throws away arithmetic in an honest storm. 8,000 clients connected at once, on the three cores that also ran the cell:

| | seconds until all had sessions | thousands of dials |
|---|---|---|
| before | 15.6, 13.8, 8.5, 17.2, 17.0 | 50, 45, 42, 46, 46 |
| handshakes revolve too | 18.8, 15.2 | 52, 49 |
| only silent connections do | 13.4, 16.7, 15.6 | 45, 44, 47 |

The runs are noisy. We chose the rule that can cut off no handshake that has begun.

**What remains.** A stranger that sends whole hellos looks just like such a storm. And a caller whose hello is delayed is still cut off, if an eighth of the places' worth of connections come meanwhile.

**Test.** `TestAStrangerThatKeepsConnectingKeepsNobodyOut`, `TestOnlyTheNewestPlacesInLineRevolve` and `TestAHandshakeOutlastsAFloodOfSilentConnectionsFromItsAddress`. `TestKnownIssueFloodOfWholeHellosKeepsOutItsAddress` is expected to fail.

**Cost.** Each allocation of a port's pools takes 32 bytes more.
