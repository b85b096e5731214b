# A new member's hash was counted for a removed voter of the same name

## How it showed

It was found by reading. A joiner that replayed an audit from before its namesake's removal was counted as that voter, so it could help to outvote a right replica.

## Cause

Digests were kept by name.

## Fix

They are kept by name and member id, as the voters of the audit are.

## Test

`TestDigestOfAVotersNamesakeIsNotCounted`.

## Cost

None.
