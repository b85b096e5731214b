# The master dropped KeepAlives that it had heard, and its renewals had no bound

## How it showed

Found by an independent review.

Lock holders that cached thousands of files lost their sessions while those files were rewritten, with no other fault. And one
tenant whose sessions never acknowledged could cause an election every few seconds.

## Cause

A renewal must carry every invalidation that its session has yet to acknowledge (C5). If those were over 512 KiB, or the principal had
used its share of the turn, the master sent nothing, so that the cache lease would lapse. But the session lease lapsed with it.
Below those limits all the renewals of a turn went in one frame, which could pass the 64 MiB that a proxy accepts. While nothing committed,
such frames were held for up to 30 s, whatever their size.

From reading: a client that received over 32,768 invalidations in one step acknowledged them in one frame, which a proxy refuses.

## Fix

A renewal names invalidations only within small bounds, and otherwise carries one summary that voids the whole cache (`master/renewal.go`).
Its id has that of the newest invalidation, so the acknowledgement settles those that had begun by then and no others, and the master
need remember nothing. Clients and proxies of earlier releases already handle an invalidation of everything, so they keep their sessions too.
Renewals are split among frames of about 512 KiB, and the held ones are bounded at 32 MiB. Both clients split their acknowledgements.

A renewal with no cache lease was not tried: existing clients ignore one, and a writer would wait out the old lease.

## Test

`TestSessionIsRenewedWhateverItOwes`, `TestAcknowledgedSummarySettlesNoLaterInvalidation`, `TestRenewalsAreBoundedAndNoneIsRefused`,
`TestHeldRenewalsAreBoundedInSize`, `TestAcknowledgementsFitInTheFramesThatAProxyAccepts` and its twin in Python. `model/cache.pml` checks the rule with `SUMMARIES=1`.

## Cost

A session that is sent a summary revalidates its whole cache, as it did after the lapse. That now begins at 64 KiB of names, or sooner if its
principal's renewals name several MiB a second. No format changes.
