# An idle gRPC channel lost its addresses to another

## How it showed

An independent test of the resolver gave two channels one path. In jeopardy, the idle one's calls failed, though it had `jeopardy=keep`.

## Cause

The other channel erased the last known addresses, which they share.

## Fix

In jeopardy a channel gives up only its own. An expiry or a refusal still erases them for all.

## Test

`TestIdleChannelKeepsItsAddressesBesideOneThatFails`.

## Cost

None.
