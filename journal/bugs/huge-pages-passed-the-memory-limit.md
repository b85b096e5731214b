# A herd of readers took a small proxy past its memory

**Found by** an independent test of ZooKeeper's port, once that had stopped hanging up on the herd.

**How it showed.** 3,000 clients read a node of 250 KB through a proxy with `GOMEMLIMIT=512MiB`. It took 626 to 658 MiB.

**Cause.** The first guess was the port's reserve for reads, which is smaller than such a reply. But the live heap never passed 150 MiB.
The first GiB of the heap had huge pages whatever the memory, and those are made ready up to a quarter ahead of a growing heap. Go's limit does not count them.

**Fix.** Only three quarters of the memory gets huge pages. The peak was then 452 MiB.
With nodes of 1 MB it was 526 MiB, of which 34 are the program, since `GOMEMLIMIT` is Go's alone. With the 448 MiB that Go gets in a control group of 512, it was 474.

The hostile tenant's test had once taken a proxy to 739 MiB, beside 377 at `10c139ec`. That is another matter: its floods ran for longer, and filled 507 MiB of the clients' buffers, not 253. The budget is 512.
In a pair of runs that both filled it, without the race detector, the proxy took 1,014 MiB, and that of `10c139ec` 1,241.

**Test.** `TestHugePagesLeaveRoomInASmallServersMemory`.

**Cost.** The last quarter of a full server's heap has small pages. Its speed was not measured.
