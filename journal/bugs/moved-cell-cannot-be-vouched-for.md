# A partly moved cell gave no status, and so could not be vouched for

## How it showed

Found by independent testing of the real programs. Three replicas of five were given new addresses, and one of those never came back. The cell needed a vouch,
but `bastion status` and `bastion vouch` got no answer from any replica.

## Cause

Moved and unmoved replicas listed different addresses. With no master, a proxy believed whichever of them had reported last, and told every client of each change.
A request for status makes them all report. So news of the members always came before the reply, and `FetchStatus` read only one frame.

## Fix

`FetchStatus` reads on until the reply. Among replicas that have applied as much, a proxy keeps to the list of one while it can hear that one.

## Test

`TestStatusIsReadThoughOtherFramesComeFirst` and `TestMembersDoNotFlapBetweenEqualReports`.

## Cost

None.
