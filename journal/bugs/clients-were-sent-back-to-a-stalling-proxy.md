# Clients were sent back to a stalling proxy

## How it showed

Found by an independent stress test. One proxy of two stalled for 1.2 s at a time, and 228 to 624 of 3,000 sessions with leases of 3 s were lost.

## Cause

Its clients left, but it still announced itself as ready, so the sound proxy sent them back. No one stall was long enough to earn them a grace period.

## Fix

A relay adds up the time for which it has been frozen, less that for which it has run since (`relay/listening.go`). From half a second it announces itself as busy for 10 s.
From 1.5 s it answers no heartbeats, which breaks its streak as one long stall would.

## Test

`TestNoClientIsSentToAProxyThatHasLatelyFrozen` and `TestProxyThatKeepsFreezingAnswersNoHeartbeat`.

## Cost

A proxy that has hung gets its share of the clients back 10 s later than before.
