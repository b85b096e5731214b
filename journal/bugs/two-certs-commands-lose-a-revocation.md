# Two `bastion certs` commands at once lost a revocation

## How it showed

An independent review held one `certs revoke` just before it wrote, and ran another. Both reported success, and the second's certificate was in nobody's list.
A `certs share` or `certs init` beside another command failed, because both used the same temporary files.

## Cause

Each command reads the list and writes it back, and they took no lock.

## Fix

Whatever changes the authority first waits for a lock on the file `authority/lock`.

## Test

`TestRevocationSurvivesACommandThatOverlapsIt` and `TestOnlyOneOfTwoOverlappingCommandsCreatesTheAuthority` in `internal/ops/authority`.

## Cost

One empty file. The commands run one at a time, and need a file system that has locks. Earlier releases ignore the lock.
