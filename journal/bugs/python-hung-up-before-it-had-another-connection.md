# Python hung up before it had another connection

## How it showed

An independent test of the Python client held up a server's answers for 3.6 s, while no new connection could be made. A Python leader lost its session, and a Go leader beside it did not.

## Cause

Go had learned to keep a silent connection until the next is made. Python still closed it after 1.2 s, and again near the end of its lease.

## Fix

Python's monitor has Go's rule: in both cases it searches for a new connection, and keeps the old one meanwhile. It runs the shared scenarios for that search.

## Test

`test_a_silent_proxy_is_kept_until_there_is_another_connection` and `test_only_a_renewal_stops_the_search_that_is_to_save_the_lease`.

## Cost

One more socket while it searches.
