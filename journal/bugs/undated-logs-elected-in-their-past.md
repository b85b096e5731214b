# Logs from before cell version 4 elected a master in their own past

**Found by** [a check of the arguments that no fix is possible](../runs/check-of-what-cannot-be-fixed.md#former-members-images).

**How it showed.** A cell at version 3 changed its members. Old disks of the earlier voters were then started with this release, within a week or as copies with new times. They elected a second master, which lacked acknowledged writes.

**Cause.** Expiry is safe only beside the rule of overlap, which covers the first week. No change below version 4 kept that rule, yet such a log was believed for a week after its files' times.

**Fix.** A log of a cell that an earlier release founded counts as expired until its first stamp (`consensus/unstamped.go`). The files' times and the note beside the log are gone.
The model lets such logs elect at any age, so it already covers every history that remains.

An upgrade of one replica at a time always leaves a proven majority, except in a cell of two or of one whose replicas lose their witnesses, as in new containers:

- **Two voters** go on while either is proven. Every commit needs both, so that one has every change of members.
- **A sole voter** stays exempt. Its image and the disk that is being upgraded can be the same bytes, with nobody to ask. To refuse one is to refuse both, so that case is still open.

An image that runs an earlier program weighs the votes itself, and is beyond this fix.

**Not chosen.** To believe the note that this release wrote, and only not the files' times, would have spared the vouch. But a member that is replaced during the upgrade would have stayed a danger for a week, and a dead one must be replaced before the version can rise.

**Tests.** `TestRecentChangeUnderAnEarlierReleaseLosesNoWrite` and `TestMembersThatHaveJustLeftBeforeTheRaiseElectNobody`. `TestUndatedLogsOutlastRestartsOfOneMachineAtATime` guards the upgrade.
`TestKnownIssueSoleVotersImageFromBeforeTheRaiseElectsItself` is expected to fail.

**Cost.** Until its version rises, by default an hour after the upgrade, a cell needs a vouch if half of its machines restart together. So do archived directories of that version. Status gives the command (`TestKnownIssuePowerCutBeforeTheRaiseNeedsAVouch`).
Tests that had such a cell recover with no help now vouch, or use logs that bear the date of their founding.
