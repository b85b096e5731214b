# No bug: an `Acquire` creates its file though it is refused, and one sent in two lanes is two changes

## How it showed

An independent review noted two things about the call `Acquire`. With `create`, it makes the file even if the claim is then refused. And if it is sent again in
another lane, it can take the lock after its `Release`.

## Cause

Both are what [the protocol](../../docs/protocol.md#tickets) defines. `create` asks that the file exist, and the lock is then asked for, as with `flock` on a file that was opened
with `O_CREAT`. The refusal is the real result of the claim. A ticket is a number and a lane, so the same number in another lane is a second change, and each takes effect once, as P8 promises.

## Fix

None is needed. The Go and Python clients keep a change in its lane.

## Test

None was added.

## Cost

None.
