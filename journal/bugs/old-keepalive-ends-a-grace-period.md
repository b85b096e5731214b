# An old KeepAlive ended a grace period

## How it showed

Found by an independent review.

A holder's proxy hung, and the holder moved to another, which hung too. The first woke and delivered a KeepAlive that it had been holding.
The lock moved 15 s later, though the holder had been promised 57 s. One proxy was enough, if it woke while its clients were waiting to dial again.

## Cause

The master remembered only the streak through which a session was last renewed, and any KeepAlive replaced it. The simulator's oracle for P6 did the same.

## Fix

A session keeps what its earlier contacts have earned, or may yet, until new KeepAlives have come through one unbroken streak for a whole lease
(`master/contact.go`). A handover lists such a session as cut off, or as behind any proxy.

To compare stamps is not enough: the old KeepAlive may be the newest that the master has heard, and each gateway stamps with its own clock.
A question for the client to answer would be quicker, but the callers of a gateway could not answer it.

## Test

The scripts `contact_late` and `handover_late`, and `model/session.pml` with `LATE=1`. The simulator's oracle now keeps the earlier contact when a
KeepAlive has been overtaken, or was held in a proxy that has just woken.

In `handover_dead_holder`, a holder died 2 s after a stall of the master, and was expected to have no grace period. It now lives for 14 s first.
The cases of `contact_cut_off` and `handover_cut_off` begin with such a wait too, so that one case's grace period cannot hide the loss of the next one's.

## Cost

A holder that dies within a lease of coming back, or of leaving a proxy that then stops, keeps its lock for the rest of a grace period. No format changes.
