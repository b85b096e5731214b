# tooz: a heartbeat brought back old capabilities, and a forked worker had its parent's sequencer

## How it showed

Found by an independent review, and then reproduced. A heartbeat that was joining a group again wrote its capabilities over those of a later `update_capabilities`.
An update that timed out but took effect was undone when the session was replaced. In a forked worker, `lock.sequencer` was the parent's.

## Cause

Only a leave took turns with the heartbeat, and an update was remembered only once it was confirmed. A lock object kept its grants across a fork.

## Fix

Joins, updates, leaves and heartbeats take turns in each group. The heartbeat's write is guarded by the file's generation, so it cannot land late on a newer one.
An unconfirmed update is remembered. A lock object ignores the grants of another process.

## Test

`test_a_heartbeat_does_not_write_old_capabilities_over_new`, `test_an_update_that_timed_out_but_took_effect_outlasts_its_session` and `test_a_forked_worker_takes_locks_of_its_own_and_leaves_its_parent_alone`.

## Cost

An update that timed out and had no effect takes effect when the group is next joined again. Joining again takes one more read.
