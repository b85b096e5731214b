# In tooz, a repeated release freed another thread's lock

## How it showed

Independent testing of the real programs found it, in 4 runs of 4. Threads A and B shared a lock object. A's `release` timed out in an outage of 2.5 s, and went on, so B was granted the lock.
A called `release` again, which released B's grant. Another process then got the lock while B was working. The end of a `with` block did the same after a release inside it.

## Cause

A thread with no grant of its own is given those of all threads, so that one thread can release what another has acquired. A's first call had already taken its own grant out of the table.

## Fix

A grant stays in the table until its release has been answered, and until its `with` block has ended. So its thread still has one of its own, and any other takes an unanswered grant before a held one.
Threads are told apart by a thread-local value, since eventlet gives all bare greenlets one `current_thread`.

The first fix gave others' grants only to a thread that had never acquired the object. Independent testing showed that it broke sound programs with no fault at all:
a loop that acquired and released through `asyncio.to_thread` was stuck within seven rounds. It was undone. So a spare `release` outside a block can still free another thread's grant.
That is just what a pool's release looks like, and tooz's interface leaves its effect undefined.

The second fix kept a list of the threads that were in blocks, and one unanswered release for each thread. Independent testing showed that blocks which ended on another thread of a pool could then release nothing,
and that a repeat on another thread still freed the next grant. The third kept all of that in the one table.

[Independent testing](../runs/testing-third-tooz-fix.md) of the third found that a block's end could leave the lock held, such as after a lost session or under `ExitStack.push`, and two older ways in which it freed the next holder's grant.
So a grant now stays in the table while it is being released, a lost one no longer counts as held, and a block that takes its lock again passes its mark to the new grant.
The tests of those are the others in `test_tooz.py` whose names begin `test_a_block`, and `test_an_exit_stack_releases_a_lock_that_was_pushed`.

[That form was tested too](../runs/testing-final-fixes.md). It gave other threads a lost grant ahead of the one that replaced it, and its mutex could deadlock a signal handler. Both are mended:
`test_another_thread_is_given_the_grant_that_replaced_a_lost_one`, `test_a_signal_handler_releases_in_the_middle_of_a_call`.

## Test

`test_a_release_that_is_repeated_after_a_timeout_is_for_the_same_grant` and `test_a_block_whose_lock_was_released_neither_owns_nor_releases_the_next_grant`.
`test_threads_take_turns_to_acquire_and_release_for_each_other` fails with the first fix, and `test_shared_blocks_that_end_on_other_threads_leave_nothing_held` and `test_a_release_is_repeated_on_another_thread_of_a_pool` with the second. The first case no longer shows the bug.

## Cost

A release that times out must be repeated, or a later one may be taken for that repeat, returns true, and leaves its grant held. Nothing tells the two apart, and to hold a lock too long is the smaller harm.
That is a known issue, with the test `test_known_issue_the_release_after_one_that_timed_out_frees_no_other_grant`.
So is a repeat that a pool runs on the very thread that has acquired the lock since, which frees that grant: `test_known_issue_a_release_that_is_repeated_on_the_next_holders_thread_frees_its_grant`.
A block that has released its lock frees nothing more at its end, even if it meant to, and one that is never ended keeps its thread from releasing for others: `test_known_issue_a_block_that_has_released_its_lock_leaves_another_grant_held`.

A release on a third thread for a grant that was lost still frees the next one. To take the lost grant first was tried, and left a lock held that had been acquired again: `test_known_issue_a_release_for_a_lost_grant_on_a_third_thread_frees_the_next`.
