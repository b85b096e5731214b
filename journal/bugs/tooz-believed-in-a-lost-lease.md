# tooz announced a term, and confirmed a release, after the lease had run out

## How it showed

Found by independent tests of the Python client. A candidate that was paused while its publication was answered ran its hook after another had been elected.
A holder that was cut off got true from `release`, though another had the lock.

## Cause

`campaign` looked at the lease after the grant, but not after the publication. `release` took a timeout for success.

## Fix

`campaign` waits out jeopardy after it has published. The driver looks again before each hook, and in jeopardy leaves the rest for a later call.
Our first fix resigned then. An independent test of it showed two leaders, since an earlier hook had been told and nothing told it otherwise.
`release` is true only if the lease was safe at the call, or the cell confirms it. `stand_down_group_leader` is false for a term that was lost.

## Test

`test_a_campaign_is_not_won_if_the_lease_has_run_out_by_the_time_the_address_is_published`, `test_no_hook_is_told_of_a_term_that_has_been_lost`, `test_a_jeopardy_between_two_hooks_ends_no_term`,
`test_a_leader_that_has_lost_its_session_has_nothing_to_stand_down_from` and `test_a_release_in_jeopardy_is_true_only_if_the_cell_confirms_it`.

## Cost

In a long outage `release` can return false for a lock that nobody else has had.
