# Independent testing of the runbook's fixes and of the second tooz fix

The commit tested was 43a5a571, with bcd812be as the control. The programs were real and unchanged. The runbook was typed as written, with the project's stand-ins for ssh and systemd.

## Finds

1. **A tooz `with` block that ends on another pool thread can leave the lock held, with no fault.** This is a regression of 007f8f71. Three tasks were stuck after 3 to 6 blocks of 300, in three runs of three, where the control did all 300.
   The list of open blocks and the table of grants come to name different threads.
   Also, a release that times out and is repeated on another pool thread still frees the next holder's grant, as it did before. The known issue does not say so, and advises that repeat.
2. **Under eventlet 0.33.1 the fix does not hold for `spawn_n`,** whose green threads all have one `current_thread()`. If the module is imported before `monkey_patch`, one green thread's release can be taken for another's repeat, which is a regression. Each showed in two runs of two.
   With `spawn` or patched threads, and the patch first, all five cases were right.
3. **The runbook cannot restore a cell whose certificates are for a name such as `dc.1`.** This is a regression of dae40b31. It refuses `dc.1.2`, which works at bcd812be, and accepts `dc.2`, which stops the cell and leaves replicas that cannot start. It showed in two runs of two. No data is lost.
4. **If the proxy does not answer, Salvage fails although the new cell serves.** The page then says to restore again, which loses what that cell has acknowledged. It showed in two runs of two, and also at bcd812be. Restore shares the step.

## What held

- All five machines were rebooted at each of 25 points in Restore. In Salvage a call failed before it ran at 20 points, and after it ran at 15. Each time the job, or the page's way to go on, ended with the right cell and its file, also after another reboot.
- Three replicas of the old cell were started during a salvage and took a write. The job failed, and the page's way back kept the write. Enabling the units again after `stop_all` also worked.
- Cells of a02c09d, 847fe015 and bcd812be were restored, upgraded, salvaged, and restored with the old program. Add a proxy and Replace a disk succeeded twice running. A second Salvage, Restore or Install was refused, and the cell went on serving.
- The uses of `is-active`, `disable` and `try-restart` agree with the manual of systemd 252. With `systemctl --root`, a second `disable` succeeds, and the removal of the empty `multi-user.target.wants` is allowed for.
- The first tooz case no longer shows its bug.

## The tests

No existing assertion was loosened by these commits, and no dependence on timing was found. These were the runs, most of them beside other load on the same three cores, and none failed.

| tests | runs |
|---|---|
| the two new tests of a name's vote in Python | 490 each |
| the three tests of old values in storage | 25 each |
| tooz's tests of releases and blocks | 6 |
| the runbook's tests | 2 |

The budget tests are arithmetic, and only add bounds. The expected failures keep the limits of the tests' first forms.

Nine changes were made to the runbook to see whether its quick tests would notice. Four went unnoticed: dropping the `sync` in `stop_replica`, Install's `cell_answers`, the `is_stopped` in `install_replica`, and the check of the number's range in `unused`.
The last is a small loss of cover, since `may_restore` now refuses the existing cases first. A case with `NEW=prod.0` would restore it.

## Leads not tried

- Nothing was run under a live systemd.
- `stop_replica` no longer stops a replica if `disable` fails, as it would on a root file system that has become read-only.
- Replace a replica, Replace the authority and the job for an entry that cannot be applied were not interrupted, and cells with `PLAN` were not tried.
