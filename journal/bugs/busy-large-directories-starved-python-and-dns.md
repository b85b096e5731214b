# A large, busy directory cost a Python leader its lock, and stopped `bastion dns`

**Found by** an independent test of the clients and connectors, on release 0.8. Neither took a fault. Both did work in proportion to the whole directory for each reader at each version.

| | how it showed | cause | fix | test |
|---|---|---|---|---|
| Python | 128 threads listed a changing directory of 400,000 children. The guard ended, and a rival got the lock. | Reads that had waited for another each asked for themselves. Each answer then rebuilt and hashed the listing on the thread that renews. | They share one read, which is sent after they all began. So there is one such answer in each round trip. | `test_reads_of_a_busy_listing_share_one_that_is_sent_after_they_began` |
| DNS | AAAA queries of a changing group of 90,000 IPv4 members failed 86% of the time, as did others' queries, and took 3 GiB. | A query that the group cannot fill built an index of all of it, for each version, and up to 1,024 did so at once. | A group has one index, which goes from listing to listing by their differences. | `TestAChangeToALargeGroupIsNotPaidForWithAllItsMembers` |

The first fix for Python gave a wrong answer, which the next independent test found before any release. If the name was a file and had not changed, those who shared the read were given an older reply, with its leave to cache.
So a listing stayed "not a directory" for good. They now never cache (`test_reads_that_shared_one_do_not_cache_what_it_could_not`).

Go's listings share their trees, so its readers already pay only for the changes. One answer still takes Python about a tenth of a second for 400,000 children.
