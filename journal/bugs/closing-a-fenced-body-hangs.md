# Closing a fenced request's body hung

## How it showed

Found by an independent review.

Over HTTP/2, a handler that closed its request's body to end a waiting Read never answered.

## Cause

Close took its turn behind that Read.

## Fix

Close no longer waits for the Read.

## Test

`TestClosingTheBodyEndsAReadThatWaits` in `fence`.

## Cost

None.
