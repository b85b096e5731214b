# The runbook's Restore succeeded while the old cell served

## How it showed

Found by independent testing of the real programs.

The five machines restarted just after `stop_all`. Restore exited 0 and set `CELL=prod.1`, but `prod` was serving, and acknowledged a write.
At their next restart the replicas opened `prod.1`, and the write was gone, against P1. It showed in three runs of three.

## Cause

`stop_all` left the units enabled, so a boot started the old cell. `systemctl enable --now` does nothing to a unit that is running, and `/readyz` does not say which cell is ready.
The test's stand-in for `systemctl` always started a new process, and so hid this.

Other jobs had the same fault. Install gave a new configuration to machines that ran another cell, and Add a proxy did so to a proxy that was running.
Replace a disk could move the directory from under a replica that had been started again. With an out-of-date `CELL` it moved an earlier cell's directory, and succeeded.

## Fix

- `stop_all` disables each unit, and syncs that, before it stops it.
- `restore_all` refuses to begin if any replica runs. It checks each machine again once that has the new configuration, after which nothing can start the old cell there.
- Install also refuses a machine that runs a replica. Both end by checking that the cell which answers is `CELL`.
- Add a proxy restarts a proxy that is running.
- Replace a disk checks the machine's cell. It then stops, moves and restarts in one command, which a reboot cuts short.
- The stand-in leaves a running unit alone, remembers which units are enabled, and can boot.

We chose not to have `restore_all` restart a replica that it finds running. The old cell may have taken writes since a salvage made its copies, and those would be lost in silence.

The jobs cannot notice if something starts the old cell and stops it again between two of their checks. The page says to turn off any tool that starts units.

## Test

`TestRunbookDoesNotSucceedWhileAnotherCellRuns`. With the real programs, machines that boot after `stop_all` now start nothing, and a write to the restored cell survives a power cut.
If the units are started by force, the job fails before it has changed anything.

## Cost

An operator who gives up after `stop_all` must enable the units again, and not only start them.
