# The previous release does not repair a directory that this one has used

## How it showed

Independent testing of the real programs found it. A replica was upgraded and put back, and then its `BASTION` label was damaged. The previous release refused to start, since the directory held `WITNESS`, where it would otherwise have set the data aside and caught up. Nothing was lost.

## Cause

With no readable label, a release takes any name that it does not know for a sign that the directory is another program's. `WITNESS` and `MARKS` are new.

## Fix

**This is open.** The previous release cannot be changed. The only names that it passes over are those of its own files, `lost+found`, and `quarantine`, which operators delete. To lose either file there could let a term have two masters or forget a doubt, which is worse. Upgrade the replica again, or replace its disk.

## Test

`TestPreviousReleaseKnowsEveryFileInADirectory` is expected to fail.

## Cost

None.
