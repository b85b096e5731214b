# After a restore, a fleet's waiting ephemeral files shut out its principal

## How it showed

Independent testing of the real programs found it. 7,820 sessions of one principal each created an ephemeral file in a restored cell. For the rest of the two minutes that those wait, the principal could open no session.

## Cause

[The wait](ephemeral-file-made-twice-across-restore.md) kept each change charged to the master's pool for changes, from which sessions are opened too.

## Fix

Those changes are charged to a pool of their own while they wait. One that does not fit there must be sent again.

## Test

`TestEphemeralFilesThatWaitAfterARestoreKeepNoOtherChangeOut`.

## Cost

For two minutes after a restore, the master can hold a fourth pool of up to 128 MiB.
