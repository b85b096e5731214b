# The runbook did not replace the authority of a cell whose name has a dot

## How it showed

Independent testing of the real programs found it. In a cell named `locks.eu` all three steps succeeded, and yet the old authority's certificates still worked, and a later revocation did nothing.

## Cause

To drop a restore's number, the runbook cut the cell's name at its first dot, and so made an authority for `locks`. Servers rightly would not change their identity while running. They then kept all of their last files, and so never read another list of revocations.

## Fix

The runbook takes the name from the old authority, through a new field of `bastion certs list --json`. And a process whose other files are unusable now still heeds what `revoked` adds. At first that missed files that could not be read at all, as independent testing showed.
It also missed the Python client, which went on reading through a revoked proxy while its own key was missing or unusable. That now does the same.

## Test

`TestRunbook`, whose cell's name no longer tells that of its certificates at that step, so that it fails with the old line. Also `TestRevocationIsHeededThoughOtherFilesAreUnusable`.
We undid each half of the fix for files that cannot be read, in `readFiles` and in `reload`. Each time its case of a missing key failed, and that of a damaged key passed.
For Python, `test_a_revocation_is_heeded_though_the_key_is_unusable`.

## Cost

None.
