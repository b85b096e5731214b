# A backup whose source failed exited 2

## How it showed

Found by independent testing of the real programs. If the replica that was sending a backup died or hung, `bastion backup` exited 2, which blames the caller's input. No file was left.

## Cause

Errors of the stream were of no known kind, and those are taken for bad usage.

## Fix

A stream that fails, or is not a whole snapshot, is `ErrUnavailable`, and so exit 3. A file that cannot be written is still exit 2.

## Test

`TestBackupWhoseSourceFailsBlamesTheCell`.

## Cost

None.
