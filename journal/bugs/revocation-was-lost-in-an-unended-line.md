# A revocation was lost in a line that had no end

## How it showed

Independent testing noted it from reading, and a test then showed it. If the authority's `revoked` had been edited by hand and lacked its last newline, `bastion certs revoke` reported success and revoked nothing.

## Cause

The new serial number was appended to that line, and only the first word of a line counts.

## Fix

The command ends the line first.

## Test

`TestRevocationIsNotLostInAnUnendedLine`.

## Cost

None.
