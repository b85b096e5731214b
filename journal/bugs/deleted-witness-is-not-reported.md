# A deleted witness was reported as present

## How it showed

Found by an independent review.

A replica's witness file was deleted while it ran, as systemd's `RemoveIPC` does. `bastion_replica_has_witness` stayed at 1. With another replica down, a restart of the process then needed a vouch.

## Cause

The replica went on writing to its mapping of the deleted file, and never looked at the path again.

## Fix

The log's writer looks once a second. If the file is gone it makes a new one, has the directory name it, and moves the record there. While it cannot, the metric is 0.

## Test

`TestDeletedWitnessIsReportedAndMadeAgain`.

## Cost

Two calls of `stat` a second. A process that dies within a second of the deletion, or whose file is deleted while it is down, restarts unproven, as it must.
