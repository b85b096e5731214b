# A large answer on a slow link never arrived

## How it showed

Found by reading the code, when [the same fault](large-commit-on-a-slow-link-never-ends.md) was mended for requests. A client with a lease of 3 s read a file of 256 KiB at 0.4 Mbit/s.
It hung up before the answer was whole, and asked again, for ever. With the usual lease the same happens below about 0.25 Mbit/s.

## Cause

A renewal waits behind whatever the proxy has given to TCP. With a sixth of its lease left the client made a new connection, and there the same happened again.

## Fix

A client can give the proxy an allowance: so many bytes of replies, after which it must wait for the next. The frame in which the limit falls goes in fragments.
The client sizes each allowance so that it delays a renewal by about a twelfth of the lease at most. It does so in the same cases in which it sends fragments, in Go and in Python.

No rule of leases or caches has changed. Replies only stay for longer in the connection's queue, where renewals and invalidations could always overtake them, and those two keep their order.
A reply that an invalidation or a lapse has overtaken is not cached (C4, C6). A frame is charged to its connection until its last fragment has gone.

## Test

`TestAnswersThatOutlastTheLeaseCrossASlowLink`, `TestAClientReadsAFileThatTakesLongerThanItsLease` and `test_an_answer_that_outlasts_the_lease_crosses_a_slow_link`.
`TestOnlyUrgentFramesGoBeyondAnAllowance`, `TestAnAnswerWhoseFragmentsAnInvalidationOvertakesIsNotCached` and `TestRepliesAreLimitedOnlyWhereThatIsNeededAndUnderstood` guard what the fix must not break.

## Cost

The client's protocol has three new fields. A proxy sends fragments only to a client that has given an allowance, so older clients are not affected, and not mended.
A session with a lease under 6 s pays a round trip to its proxy for each allowance. The first on a connection is 8 KiB, and on a wide link they double up to 1 MiB.
A link must still carry 8 KiB within about half of the lease, which takes 50 kbit/s with the shortest.
