# A pipelined close dropped the events of earlier replies

**Found by** the simulator's seeds 80002302 and 80005793, in a sweep after [pongs were put in order](../zookeeper-pongs-in-order.md). The bug was older than that.

**How it showed.** A client sent writes and then a close, without waiting. A reply showed a change for which its watch had sent no event.

**Cause.** The close went to the master while the replies still waited for their events. Its answer dropped the watches, and then the replies had nothing to wait for.

**Fix.** If the connection has watches, a close waits until the earlier replies have gone, or until the client has hung up.

**Test.** `TestACloseWaitsForTheEventsThatEarlierRepliesNeed`.

**Cost.** Such a close is a round trip later.
