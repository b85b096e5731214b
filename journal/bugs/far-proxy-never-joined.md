# A proxy that was far from its cell never joined it

## How it showed

We saw it on the real programs while testing another fix. With a round trip of 600 ms to the replicas, a new proxy told every client that it had yet to reach its cell, for as long as it ran.

## Cause

It gave each first greeting one second. That takes two round trips, or three in TLS. Its links were allowed 4 s, and would have worked.

## Fix

A greeting may take 4 s. At first it had that long only after a whole round with no answer, and the addresses were greeted in turn, which was [slow after an outage](vote-was-slow-after-an-outage.md).

## Test

`TestNewProxyJoinsACellThatIsFarAway`.

## Cost

A new proxy has up to four connections open to a server that is hung.
