# A power cut undid a revocation, and could empty the authority

## How it showed

Found by an independent review.

`bastion certs revoke` reported success, the operator's machine lost power, and the next renewal sent the old list to the servers. After `certs init`
or `certs issue`, a cut could leave an empty key, or an empty record with which no certificate could be revoked.

## Cause

The authority synced nothing, and wrote its files in no fixed order.

## Fix

Each file is synced before it is renamed, and its directory afterwards, and then all the parents. The authority's key is written last, so an interrupted
`certs init` can be repeated. A new ticket seed is written before the revocation that needs it. A record that was never finished is ignored.

A holder's key and certificate are still two files. A cut between their renames leaves a pair that does not match, and the `certs issue` that was interrupted must be repeated.

## Test

`TestPowerCutLosesNothingThatWasReported`, `TestCreateCanBeRepeatedOrIsWholeAfterAPowerCut` and `TestUnfinishedRecordDoesNotPreventARevocation`,
in `internal/ops/authority`, on a model of a disk that keeps only what was synced.

## Cost

A few dozen syncs for each certificate, and about ten for each holder when one is revoked.
