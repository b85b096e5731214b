# An interrupted `init` or `restore` could not be repeated

## How it showed

The power failed late in one founder's `init`. Run again, the command said that the directory already held data. `serve` found it empty, so the cell never formed.

## Cause

The directory is formatted first, and gets its first state afterwards. In between it looks like that of a member which has lost its disk and been started, and `init` must refuse that.

## Fix

The file `FOUNDING` is synced before anything else is written, and removed once the first state is durable. While it is there, `init` and `restore` discard what they find and begin again,
and `serve` refuses to start and says so. The file is ignored if the log has ever been written, in case an older release has served from the directory.

## Test

`TestFoundingThatLosesPowerCanBeRepeated` cuts the power at every sync, of the second attempt too. `TestUnfinishedFoundingIsNotServed`, `TestMemberThatWasStartedOnAnEmptyDiskIsNotFoundedAgain`.

## Cost

Three more syncs in `init`.
