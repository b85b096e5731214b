# One tenant's slow answers stopped all reads at a proxy

## How it showed

Found by an independent review.

A tenant had 2,000 connections waiting for a file of 128 KiB, on a machine that dropped large packets. After one write, no other client of that proxy had a read answered for 24 s.

## Cause

While over 8 MiB of large answers waited to leave, the proxy passed on nobody's reads. The answers left in one queue, in which each of the tenant's connections had a place.

## Fix

`wire.Pacer` counts what it holds by principal, and principals take turns. The proxy holds back only the reads of those that have more than
an equal part of the 8 MiB. Answers that were already asked for had no bound at all: past 1 GiB, the connections of such a principal are closed.

## Test

`TestOnePrincipalsBacklogHoldsBackNoOther` and `TestPacerHangsUpOnWhoeverHasFilledIt` in `net/wire`;
`TestOnlyItsOwnReadsWaitWhileAPrincipalsAnswersAreBackedUp` in `core/relay`.

## Cost

A proxy's worst case for memory is stated as 1 GiB more.
