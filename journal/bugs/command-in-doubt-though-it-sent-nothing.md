# An operator's command said that its change might take effect, though it had sent none

## How it showed

Found by independent testing of the real programs. `bastion member remove` was given only a replica that had yet to join a cell. It timed out, and said that the change may or may not take effect.

## Cause

Every command that ran out of time after one status reported an unknown outcome.

## Fix

It does so only if some attempt got as far as a connection to a replica (`admin.Cell.retry`). Otherwise it says that the cell gave no answer. The exit status is 3 in both cases.

## Test

`TestACommandIsInDoubtOnlyIfItHasSentARequest` and `TestOperatorIsNotLedToAnotherCell`.

## Cost

None.
