# elect gave up at a busy quota

## How it showed

An independent test found that `bastion elect` exited 4 at a quota of writes that `election.Lead` outlasted.

## Cause

Only `Lead` tried its writes again.

## Fix

Both use `recipe.RetryOverQuota`, for each write by itself.

## Test

`TestElectOutlastsARefusalForItsRateOfWrites`.

## Cost

A quota that never has room is reported after 30 s.
