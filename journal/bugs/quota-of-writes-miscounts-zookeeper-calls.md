# A quota of writes miscounted ZooKeeper's calls

**Found by** two independent tests of ZooKeeper's port.

**How it showed.** After a proxy died, idle clients lost their sessions waiting for their principal's quota. A deletion that released a lock was refused. Pipelined writes made 7,789 changes in 5 s under a quota of 10 a second.

**Cause.** The master counted each call as one write, whether it was an attach or a run of a thousand. The front gave a run's refusal to all of its requests.

**Fix.** A call counts as its multis that do more than delete, and an attach only if it makes the mount. When a run is refused, for any reason, the front asks for its requests one at a time.
To admit a run on credit needed no second asking, but let a principal spend minutes of its quota at once.

An independent test of the fix found that a long run, asked one by one at the rate of refusals, kept a dead client's session for 53 s, and that old proxies failed whole bursts.
So after one request is refused alone, only the run's deletions are still asked, and runs count in full only from cell version 7.

**Cost.** At the quota, a run takes a round trip for each request that is admitted. After the rise, an older proxy fails a whole run that is over the quota.

**Tests.** `TestEachWriteOfARunCountsButNoDeletionOrReconnection`, `TestTheRequestsOfARefusedRunAreJudgedOneByOne`.
