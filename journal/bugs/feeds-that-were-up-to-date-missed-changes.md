# Feeds that were up to date got `ErrMissed`

**Found by** independent tests of feeds and of the ZooKeeper port.

**How it showed.** A new list of 300 other principals ended 3 feeds of 100, and one of 1,100 ended all. So did a `multi` of 5,000 writes of 175 bytes.

**Cause.** Changes to lists were kept in 4,096 hashed slots, and a change of over 1,024 names counted as one for everyone.
A page had room for a full request and the stats of 128 operations, but a `multi` has up to 5,120.

**Fix.** At least the last 65,536 principals whose lists changed are kept, each by a hash of 64 bits. Only a feed from before those is ended for want of knowing.
A page may take all but 128 KiB of a frame.

**Still open.** A revision that does not fit in a frame. To split one over pages needs a change to the protocol and to every client.

**Tests.** `TestAListOfOthersEndsNoFeed`, `TestAChangeOfRightsOutlastsManyLaterOnes`, `TestALargeMultiEndsNoFeed` and `TestKnownIssueLargeMultiWithLongNamesEndsFeeds`.

**Cost.** A write of a list pays for a map's entry for each name that comes or goes. Those take up to about 10 MiB on each replica.
