# Python's elections hung in an outage, or gave up when their directory was deleted

## How it showed

Found by independent testing of the real programs. `observe`, begun in jeopardy, said nothing until the outage ended. `Candidate.run` and `campaign` raised `NotFound` if the directory was deleted just after they had made it.
An independent review found that `Candidate.stop` did not end a wait to make the directory, to publish, or to open a session.

## Cause

The first two had been fixed only in Go. `observe` waited for its watch's first event, and the directory was made only once. `stop` knew only of the wait for the lock.

## Fix

`observe` reads without waiting for its watch. A candidate makes the directory again. It makes its other calls on a thread of their own, which it leaves behind when it is stopped, and a session that opens too late is closed.

## Test

`test_an_observer_that_begins_in_jeopardy_says_that_it_knows_no_leader`, `test_an_election_outlasts_the_deletion_of_its_directory`, and the three tests named `test_a_candidate_stops_while_it_…`.

## Cost

The timeout of `campaign` is now for the whole call, and not for each step.
