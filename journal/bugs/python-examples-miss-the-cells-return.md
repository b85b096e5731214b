# The Python examples missed the cell's return, and could not be stopped in an outage

## How it showed

Found by an independent review.

After an outage of 20 s `leader.py` took most of a minute to lead again. Given SIGTERM in an outage it ran on for ever, and its last word was "leading".
`cache.py`, if started in a long outage, gave its session up as soon as that was opened.

## Cause

A gRPC channel that has failed refuses calls at once, and in Python nothing then drives its next attempt to connect. `session.py` ignored `give_up`, and tried to close its session without end.
`cache.py` counted its lease from when it first asked, as the protocol's page said, and did not open another session.

## Fix

Each attempt has a new channel. `wait_for_ready` would also do, but then each dead address costs a whole timeout. A session ends at `give_up`, and tries to close for 5 s at most.
Its times count from the attempt that was answered. The Python client, which had already replaced `cache.py`, opens another session, and the page now says to.

## Test

`TestPythonDialsForEachAttemptInAnOutage`, `TestPythonCanBeStoppedInAnOutage` and `TestPythonGivesUpAfterTheGracePeriod`.

## Cost

In an outage an example dials about twice a second.
