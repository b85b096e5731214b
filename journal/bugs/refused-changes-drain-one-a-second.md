# Refused changes got through at one in each backoff

## How it showed

Found by the simulator.

In the simulator, with a small pool for sessions, a client with a hundred changes in flight still had no answer 45 s after the last fault.

## Cause

A principal that has used its share of session memory may make one change at a time. The client sent all its refused changes
again together, the master took one, and the rest waited for the next backoff.

## Fix

When a change that had been refused is answered, both clients send the oldest of the others at once.

## Test

`TestRefusedChangesFollowOneAnotherWithoutABackoff` and its twin in Python, and `TestSeedsWithASmallPoolForSessions` in the simulator.

## Cost

At most one more request for each change that gets through. Clients of earlier releases are as slow as before.
