# The gRPC resolver died for good, failed under TLS, and forgot its addresses

## How it showed

Found by an independent review.

A channel whose client lost the right to read for 200 ms, or was over its quota of interests for a moment, failed every call from then on. Under TLS no call ever worked.
A channel that had gone idle had no addresses during an outage of the cell. `Observe` and `config.Value.Watch`, if begun in an outage, yielded nothing until it ended.

## Cause

The recipes' shared loop made one watch. It waited in silence for that to begin, and ended when it did. The resolver named no server, so gRPC verified the cell's path as a host name.
And gRPC closes the resolver of an idle channel, whose successor began with nothing.

## Fix

The loop gives up starting a watch when the session enters jeopardy. After that, or a refusal for want of a right or of quota, it reads and tries again at each renewal.
The resolver names each server by its published address, unless the channel names one. It remembers each path's addresses, and a channel that wakes uses them in jeopardy, or after a second with no answer.

## Test

`TestAChannelRecoversWhenItsRightToReadReturns`, `TestAServerIsVerifiedByItsAddressUnlessTheChannelNamesOne`, `TestAChannelThatWentIdleKeepsItsAddressesInAnOutage`
and `TestWatchThatBeginsInAnOutageSaysSoAndOutlastsIt`.

## Cost

`Observe`, `group.Watch` and `config.Value.Watch` no longer end with `ErrPermission` or `ErrLimit`; a caller that wants to stop there must do so itself.
A call's `:authority` is now the server's address, and not the path. The addresses that a waking channel falls back on are as old as its last use.
