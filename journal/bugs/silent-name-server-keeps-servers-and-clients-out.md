# A silent name server kept a restarted proxy out, and stopped leaders

## How it showed

Found by an independent review.

Members were given by host name, and the first of two name servers had died, so that each look-up took 5 s. A restarted proxy never served. When a follower died, its clients' jobs were stopped for 9 s.

## Cause

A look-up was cancelled with its dial, after a second, and the next began again with the dead name server.

## Fix

In `wire/hosts.go` a look-up outlives its dial. Every dial still asks, so a name that moves is followed, but it uses the previous answer if the new one takes over 50 ms or no name server answers.

## Test

`TestSlowLookupServesLaterDialsAndAMoveIsFollowed`.

## Cost

Where look-ups are slow, the first dial after a name has moved goes to its old address. The first dial of a name still waited for its look-up, until clients were made to [look names up ahead](host-names-held-clients-up.md).
