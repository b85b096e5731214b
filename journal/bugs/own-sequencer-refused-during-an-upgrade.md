# A holder's own sequencer was refused during an upgrade

## How it showed

An independent test of the operator's tools locked `/zürich/primary` at an upgraded gateway. A write under that lock at a server of `b30bd03c` got "not a sequencer".

## Cause

Later releases escape a sequencer beyond ASCII, so that it can be a header. `b30bd03c` reads only the unescaped form.

## Fix

For such a path the gateway asks for the cell's status, and gives the unescaped form while any server may be of `b30bd03c`. `Check` returns the text that it was given.

Always to give the unescaped form would break callers that put it in a header. To go by the cell's version would miss old proxies, which go on working after a raise.

## Test

`TestServersThatRefuseAnEscapedSequencerAreNoticed` and `TestASequencerIsEscapedWhereEveryServerReadsThat`.

## Cost

Such an `Acquire` takes one more round trip, or up to 0.4 s more while a replica is down. An old proxy that is down at that moment is not noticed.
