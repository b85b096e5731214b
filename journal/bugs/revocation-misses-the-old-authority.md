# A revocation during a change of authority left the holder's key working

## How it showed

Found by independent testing of the real programs. Between the second and third steps of the runbook's "Replace the authority", `bastion certs revoke` succeeded.
It revoked only the holder's new certificate, and the one that was in use went on writing.

## Cause

The new authority did not have the record of what the old one had issued.

## Fix

The second step copies and syncs that record too.

## Test

`TestRunbook` revokes a certificate that only the old authority issued.

## Cost

`bastion certs list` goes on showing the old authority's certificates after they are no longer trusted.
