# Members at IPv4 and IPv6 addresses could not dial each other

## How it showed

Found by an independent review.

A cell at IPv4 addresses could not add a member at an IPv6 address, though every machine had both.

## Cause

A server binds its calls to the address at which it listens, which no call to the other family can use.

## Fix

`wire.dialIP` binds a call only if both ends are of one family.

## Test

`TestDialTriesEveryAddressOfAHostInEitherFamily`.

## Cost

None.
