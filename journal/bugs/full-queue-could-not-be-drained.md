# A queue at its quota could not be drained

## How it showed

Independent tests of the Go and Python recipes filled a principal's quota of files with items. Every `Take` was then refused, so the queue stayed full. A busy quota of writes failed `Take` too.

## Cause

A claim is one more file, and one more write.

## Fix

From cell version 7 a change that only claims an item needs no room. If another principal wrote the item, the quota may be passed by one file.
Over its quota, a principal gets no credit for removing a claim, or an item from under one: it could otherwise trade those for new items without end.
`Take` repeats a refused write, as an election does.

A claim by the item's lock would need no file, but consumers of the last release would not see it. To have `Put` leave room would not help once other files had taken it.

## Test

`TestAQueueAtItsQuotaOfFilesCanBeDrained`, `TestAQueueAtItsQuotaOfWritesCanBeDrained`, `TestOnlyAClaimOnItsOwnItemNeedsNoRoom`, `TestClaimsCannotBeTradedForMoreFiles` and `test_a_queue_at_its_quotas_can_be_drained`.

## Cost

Empty claims can double a principal's files. Before the rise such a queue is still stuck, and `Take` says so only after 30 s.
