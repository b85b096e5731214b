# A dead ZooKeeper client's backlog renewed its session

**Found by** an independent test of ZooKeeper's port, with a raw client and with kazoo.

**How it showed.** A leader with a timeout of 4 s pipelined writes and reads in turn, and its machine was cut off. It kept its node for up to 41 s.

**Cause.** Each request renewed the session as it was read, though it had lain in the server's socket since before the death.

**Fix.** A packet that [may have waited](late-reading-made-a-ping-seem-early.md) for over 250 ms counts only once the client's machine is found not to be overdue in acknowledging what it was sent.
Until then no reply earns a renewal either. The server looks again at each tick, so a live client that has lost a packet need not speak again. The node now went after 6.6 s.
This only withholds or delays renewals. The rule for when a packet may be sent is unchanged, and so is the model.

**Test.** `TestPacketsThatWereReadLateRenewOnlyOnceTheClientsMachineAnswers`.

**Cost.** One system call for each batch of requests that are read late. Outside Linux the server cannot tell that a machine is overdue, as before.
