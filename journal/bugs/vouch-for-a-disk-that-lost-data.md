# `vouch` accepted a replica that knew that it had lost data

## How it showed

Found by an independent review.

From reading, and then in a test. An emptied replica that had been sent a snapshot, but not the entries after it, could be vouched for. It then counted as sure without writes that it had acknowledged.

## Cause

`Vouch` refused only a replica whose store was empty.

## Fix

It refuses any replica that is marked as lost. The operator's word is that the disk has forgotten nothing, which that replica knows to be false.

## Test

`TestReplicaThatKnowsItHasLostDataCannotBeVouchedFor`.

## Cost

A cell that cannot elect without such a replica needs a salvage, which says what may be missing.
