# A large commit on a slow link never ended

## How it showed

Found by an independent review.

A client with a lease of 3 s and an uplink of 3 Mbit/s committed 1 MB. It hung up and sent it all again, for ever. With eight writes of 250 kB at 1 Mbit/s it sometimes lost its session.
With the usual lease the same happens on a link that is four times slower.

## Cause

A KeepAlive waits behind whatever has been given to TCP. With a sixth of its lease left the client made a new connection, and there did the same again. Merely staying longer loses the session.

## Fix

A session can send its requests in fragments, which the proxy acknowledges and puts together. One is on its way at a time, and its size follows the link, so that it delays a KeepAlive by about
a twelfth of the lease at most. A session does so if its lease is under 6 s, or once it has left a connection that a frame was blocking. The proxy charges for a partial frame as for any other.

The Python client does the same. [Answers](large-answer-on-a-slow-link-never-arrives.md) were mended later.

An independent review then found two ways round the limits on a principal's time (P11). After many small fragments, a last one of a single byte had a whole frame decoded outside its sender's turn:
by the poller's loop, for which every other client waits, or by the proxy behind a gateway. Now the loop sets aside a connection that holds over 8 KiB of fragments, as it does one with so much of a partial frame.
A gateway keeps a copy of the fragments, and decodes it in the caller's turn before it passes on the last.

## Test

`TestChangesThatOutlastTheLeaseCrossASlowLink`, `TestAClientWithAShortLeaseWritesALargeFileInFragments` and `test_changes_that_outlast_a_short_lease_cross_a_slow_link`.
`TestFragmentsAreSentOnlyWhereTheyAreNeededAndUnderstood`,
`TestFragmentsMakeAFrameOfNoMoreThanTheLimit` and `TestAConnectionThatHoldsTooMuchIsEvicted` guard what the fix must not break.
The review added `TestAFrameInSmallFragmentsWaitsForItsPrincipalsTurn` and `TestAFrameInSmallFragmentsIsCompletedOnlyInItsCallersTurn`.

## Cost

The client's protocol has four new fields. A client uses them only if the welcome offers them, so older servers and clients are not affected.
A session that sends fragments pays a round trip to its proxy for each. It sends one large request, or 64 KiB of smaller ones, in a round trip at most. Requests of up to 8 KiB together go whole, as before.
While several principals are calling, a KeepAlive that goes between two fragments waits for its principal's turn, as the fragments do.
