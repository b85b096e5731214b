# A ZooKeeper leader lost its session behind its principal's other clients

**Found by** an independent test of ZooKeeper's port. [The rule that no pong goes unasked](presumed-ping-got-a-pong.md) had brought it.

**How it showed.** A Java leader with a timeout of 4 s wrote 20 KB twice a second, and so never pinged. 1,400 others of its principal kept the proxy's memory for requests full.
It was not read for 7 s, and its session expired.

**Cause.** Only a client that had pinged was renewed while it was unread. And readers waited for memory in the order in which they came, whatever their timeouts.

**Fix.** [Events and replies now earn it renewals](first-ping-was-not-read.md), which saved a leader with a watch. One with none was still disconnected four times in 20 s.
So a reader that has waited for a quarter of its timeout now passes those that have not. That leader then stayed connected.

By reading, one that had been seeking a ping could keep its place at the head of the line after it had to stop. It now leaves the line.

**Tests.** `TestAReaderThatIsShortOfTimePassesThoseThatAreNot` and `TestAReaderThatMayNoLongerPassItsWindowHoldsUpNoOther`.

**Cost.** Within a principal, clients with long timeouts may wait for up to a quarter of those before they join the line's front part.

**Still open.** If so many are short of time that the line takes most of a timeout, those that have never pinged reconnect.
