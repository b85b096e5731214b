# Checksums: of each record, and from end to end

Three problems. A master whose memory went bad served it until an audit came round, up to ten minutes later. A store that dropped
a record passed every check, since no record was left to fail one. And a relay that changed one byte had `get` return it and `put` store it.

## The running sum (`bb472d1b`)

**Over logical records, not the store's.** Replicas rightly store different bytes: pages of interests, the wording of errors, inline or
external contents. Hashing fields also spares an encoding for each use. **It is kept at every cell version**, from the load on, so the
entry that raises a cell to 4 has only one number to save. Summing in steps after the raise would have needed a cursor, and a time with no sum.

| question | options | choice |
|---|---|---|
| Where does a node keep its checksum? | 8 more bytes move it from 96 bytes to the allocator's 112. | 24 bits in its padding. The sum uses all 64, worked out again. |
| And an interest, of 16 bytes? | 20 bytes; or check `topic.sessions[place]`, a cache miss for each read. | Its place is masked by a hash of the rest, so an altered one is out of range. |
| How is a listing checked? | A sum in the directory proves only a whole listing, and a large one is served in pages. | Each entry of the index has its own seal and its predecessor's. |
| And an absent path? | Ask both the map and the index. But they share the path's bytes, so one bit hides it from both. | Check the two neighbours in the index, and that they are neighbours. |

None of the rejected options was built. What the tests found in the first version:

- A test alters every field that reflection can reach, one at a time, and asks every question. It showed that an altered hash seed made
  every session and topic absent unnoticed, and that `max(count, len(contents))` hid an altered count.
- A Forget's name is not validated. The check of absence panicked on an empty one, and `//x` would have looked like damage,
  so a client could have had the master set its data aside. `TestNoNameLooksLikeDamage` now tries such names.
- Detection was not repair. A master whose store lacked a file sent the same refused snapshot for ever, and a store that lacked a session
  stopped its replica from starting at all (`8d7219ad`).

`BenchmarkLargeCell` has 200,000 files, 20,000 sessions and 400,000 interests, so nearly every step misses the processor's caches.
These are medians of five alternating runs on three cores of a very busy machine, with the range.

| | before | after |
|---|---|---|
| heap | 82.8 MB | 85.0 MB: 8 bytes for each lane and topic, and the indexes' parity |
| load, ms | 770 (724 to 957) | 844 (714 to 1,068) |
| find a session, ns | 59 (43 to 68) | 204 (121 to 262) |
| read 1 KiB, µs | 2.5 (2.2 to 3.0) | 3.6 (3.3 to 4.1) |
| read an absent name, looked up twice, µs | 1.6 (1.6 to 2.5) | **9.2** (7.6 to 10.4) |
| list 100, µs | 24 (22 to 26) | 34 (31 to 37) |
| gain and lose an interest, µs | 1.9 (1.6 to 2.1) | 2.2 (1.7 to 3.2) |
| overwrite and save 1 KiB, µs | 12.3 (10.5 to 15.3) | 14.9 (12.1 to 15.3) |
| create and delete, µs | 24 (17 to 31) | 30 (28 to 35) |

Absence is the dear one: it descends the index, where it took one look in a map. So Forgets no longer look at the tree, and a revalidation pays for its absences.
Nothing was measured at ten million names.

## From end to end (`68202d5d`)

`Stat.Checksum` alone covers no path, listing, guard or invalidation, and Python's library has no XXH64. One mechanism did not suffice either.
A checksum for each frame covers everything, but not a proxy's memory. One from end to end cannot cover what proxies merge and remake. So there are both, in CRC-32.

A frame's looks like an unknown field, so it needs no negotiation and covers the Hello. Its tag has five bytes, so that one altered byte cannot make it pass for absent.
It costs 13 bytes a frame, four of which [repeat its length](runs/recorded-check-version-4.md#an-altered-length), and for both ends 60 ns when small, 160 ns at 1 KiB and 21 µs at 256 KiB. A request's or an answer's costs 150 to 220 ns each time
at 1 KiB, and 114 µs for a listing of 10,000. The master checks a change twice: as it arrives, and after its entry is encoded.

## The main job

Each commit beside its parent, at 0.03 of the size for 12 s with no events, everything on those three cores. Three alternating pairs, in order.

| | the servers' CPU, s | write p50, ms | p99 in the worst second, ms |
|---|---|---|---|
| before the sums | 15.8, 15.8, 18.9 | 3.2, 3.3, 7.3 | 18, 60, 58 |
| with them | 17.3, 16.7, 19.1 | 4.5, 3.8, 9.1 | 43, 40, 70 |
| before the checks from end to end | 15.5, 17.2, 19.0 | 2.7, 4.1, 9.1 | 17, 48, 68 |
| with them | 16.7, 18.9, 18.7 | 3.2, 6.1, 6.7 | 31, 56, 88 |

The median pair shows 6% more CPU for the sums, and 8% for the rest. That is far more than the costs above add up to, and one build varied by 20%
between runs, so take them as rough bounds. But five of the six pairs point the same way.
[At full size on a quiet machine](runs/main-job-at-version-4.md), all of version 4 took 3% more CPU, which is within the noise.

## What is still unchecked

- A bit that flips between a check and the next checksum, as while a proxy passes on a renewal or a change's result.
- Figures that are only shown: a principal's usage, a remembered error's wording, and whether a free lock has ever been held.
- A record that a running replica's store drops is found only when that store is next loaded: at a start, in a snapshot or in a backup. A backup that finds it fails, but has nobody repaired.
- An older client's connection, and that of an HTTP or gRPC caller that gives no digest.

## Answers that were cut short

`LockInfo` listed 10,000, and `stat`, `holders` for a client, and the status page counted the list. `slow` cut two lists and one count silently, and the
status page two tables. Completion gave the first thousand paths, from which a shell fills in a prefix that the rest need not share. Listings, `sessions`, `session` and DNS already said so.
