# Claims in their lock-delay were charged to nobody

## How it showed

Found by an independent review.

A tenant filled its share with locks, let its sessions expire, and had a whole share again. After a few rounds another tenant could open no session.

## Cause

A claim that had outlived its session counted for the cell, but for no principal.

## Fix

It stays charged to its principal until the lock-delay ends. The count is kept apart from the accounts, because audits hash how many
of those there are. A claim's record does not name its principal, so a replica that has restarted within the last lock-delay counts
the claims from before for the cell alone.

## Test

`TestAClaimInItsLockDelayIsChargedToItsPrincipal` in `core/state`.

## Cost

None.
