# A starved server refused a few handshakes as if they were a crowd

## How it showed

`TestACellInTLS` once failed on a busy machine, because a replica had logged "too many handshakes are waiting". We gave its cell about a fifth of a core, under the race detector, and three runs of four failed so.
The cell had only its own servers and one command for callers, and was otherwise well.

## Cause

The fault was the system's. A server lets few handshakes compute at once, and only one if it has under eight threads. It refused any that had waited 0.7 s for a turn, since in a crowd their callers have by then gone elsewhere.
But one handshake that has lost its processor makes the next wait as long. A client whose try fails allows more time for the next, up to 8 s, and the server's limit made that useless.

## Fix

A handshake that finds fewer than 16 waiting may wait for all of its 5 s. The rest have 0.7 s, as before.

## Test

`TestOnlyACrowdOfHandshakesIsRefusedAfterAStall` in `net/trust`, on a fake clock. `TestACellInTLS` has not changed. On the same starved cores it then passed three runs of three.

## Cost

In a crowd, up to 16 handshakes in a queue may be done for callers that have gone.
