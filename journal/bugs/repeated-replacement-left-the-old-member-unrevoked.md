# A replacement that was typed again left the old member unrevoked

## How it showed

Independent testing of the real programs found it. If the runbook's replacement was interrupted after the removal and typed again, it stopped at `member remove`, and never revoked the old member's certificate.

## Cause

To remove a name that is no member is an error, so that a mistyped name is noticed.

## Fix

The job goes on if a status with a master no longer lists that member.

## Test

`TestReplacementThatIsTypedAgainAfterTheRemovalRevokesTheOldMember`. A new case of `TestRunbookStopsAtAnError` shows that a removal which is refused still stops it.

That logic has since become `bastion member replace`, and `TestRunbookUpgradesAndReplacesOnThreeReplicas` repeats the job on real replicas.

## Cost

None.
