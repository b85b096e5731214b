# A tooz candidate kept a lost term, and never campaigned again

## How it showed

Independent testing noted it from reading, and a test then showed it. One thread wins an election and is paused. The session expires, and another thread replaces it.
The first then records its term. From then on the coordinator took itself for the leader and did not campaign, so a group with no other candidate had no leader.

## Cause

Terms were recorded by group alone, and forgotten only at the moment when the session was replaced.

## Fix

They are recorded by client and group, so a term of an earlier session counts for nothing.

## Test

`test_a_candidate_whose_session_is_replaced_just_as_it_wins_campaigns_again`.

## Cost

None.
