# Twenty reads a second by a neighbour cut a fleet's writes to a fifth

## How it showed

Independent tests at the system's limits found it twice. A principal that made 5,000 writes a second in an idle cell made 1,400 once another read a file 20 times a second, and had the rest refused.
A fleet of 6,000 sessions fell from 33,400 writes a second to 5,600 beside ten writes a second.

## Cause

Any call of a second principal made the cell "shared" for 100 ms, and each principal then had 2 MiB a second at each proxy. The master's throttles rested a heavy writer for any light one too.

## Fix

The proxy now judges each call, and tells the master in three new fields. Busy principals are held back only for a caller who gains by it, and then for half of the time, at no fixed rate. [One flow control](../one-flow-control.md) has the rule and the figures.

## Tests

`TestAFloodIsHeldBackOnlyForACallerThatGains`, `TestAQuietNeighbourLeavesAPrincipalItsWholeWindow`, `TestProxiesHoldAPrincipalBackOnlyForACallerThatGains` and `TestWhatNeighboursKeep`.

## Cost

An occasional caller now waits behind a short queue of a flood's. A hurried one does for half of the time. With a master or a proxy of 0.8 the old rule still applies.
