# A guard of 0 in binary gRPC was dropped

## How it showed

A review of the front ends found it. A change with `if_instance` or `if_acl_generation` of 0, as from a stat that was never read, was made with no guard. JSON refused the same.

## Cause

The fields had no presence, so the caller's generated code left the zero out.

## Fix

They are `optional`, and `Request.Validate` refuses 0 at every port. The bytes of any other value are the same, and no entry of a log has a zero, so no version changes.

The first attempt scanned the gateway's input for a zero and left the schema alone. It was dropped, since no generated code would have sent one.

## Test

`TestAGuardThatWasGivenIsNeverDropped`.

## Cost

An allocation for each such guard. Code that was generated from the old schema still drops the zero before any server sees it.
