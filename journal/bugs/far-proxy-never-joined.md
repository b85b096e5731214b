# A proxy that was far from its cell never joined it

## How it showed

We saw it on the real programs while testing another fix. With a round trip of 600 ms to the replicas, a new proxy told every client that it had yet to reach its cell, for as long as it ran.

## Cause

It gave each first greeting one second. That takes two round trips, or three in TLS. Its links were allowed 4 s, and would have worked.

## Fix

If no address has answered in a whole round, a greeting may take 4 s. After an answer it may take twice as long as the slowest did, and at least a second.

## Test

`TestNewProxyJoinsACellThatIsFarAway`.

## Cost

A proxy that starts while every given address is silent spends 2 s on each, or 4 s on one that is hung, where it spent one. So it can be some seconds later to notice their return.
