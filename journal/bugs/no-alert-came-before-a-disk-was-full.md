# No alert came before a disk was full

Found by an independent test of being on call (N90). Another program left 4 MiB of 512 on every replica's disk, and no alert was pending. The first came with the outage.

**Cause.** The rules compared the files with the capacity, which is no warning for a cell of few files. None read `bastion_replica_disk_free_bytes`.

**Fix.** `BastionDiskNearlyFull` fires below 256 MiB or a tenth of the capacity, or if the last hour's trend ends the room within two. A share alone would not do, since the capacity shrinks with the room.

**Test.** A case in `deploy/alerts_test.yml`, with one replica for each clause, and one that is well.

**Cost.** A disk of under 256 MiB always alerts. So may one that loses a quarter of its room at once, for up to an hour.

**Not mended.** `bastion status` still says nothing of such a disk until it is full.
