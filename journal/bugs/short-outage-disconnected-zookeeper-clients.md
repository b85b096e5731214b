# A short change of master disconnected ZooKeeper's clients

**Found by** an independent test that followed up a review's leads.

**How it showed.** One follower of three was down, and the master restarted in 4 s. After 1.4 s a sound proxy hung up on clients whose timeout was 30 s.

**Cause.** The port took the relay's `CutOff` to mean that another server is better. The relay also says it in any outage of a second.

**Fix.** A client that is being served is sent away after a second only if the relay has found a peer with a master, or its own calls are stuck. Otherwise it is kept for a third of its timeout.

**Test.** `TestAShortChangeOfMasterDisconnectsNobody`.

**Cost.** A server that is cut off from its peers as well cannot tell that from an outage. Its clients now move after a third of their timeout, and not after a second.
