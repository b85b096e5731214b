# `Lead` failed if its directory was deleted at the wrong moment

## How it showed

An independent review suspected it from reading. In a test, another client deleted an election's empty directory just after a candidate had made it, and `Lead` returned `ErrNotFound`.

## Cause

A candidate makes the directory and then asks for its lock, in two calls.

## Fix

`Lead` and `Campaign` make the directory again if the second call finds it gone.

## Test

`TestLeadMakesItsDirectoryAgainIfThatIsDeleted`.

## Cost

None.
