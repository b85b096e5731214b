# Host names held clients up beside a well cell

## How it showed

Found by independent testing of the real programs. One name had the addresses of all five replicas, and with the first two machines gone, Python's `connect` failed after 10 s.
With the first of two name servers silent, a follower's death cost its clients over 5 s in Go and in Python, and a Python holder went into jeopardy.

## Cause

Python dialled a name's addresses one at a time, for 6 s each, and remembered no answer.
Go [remembered answers](silent-name-server-keeps-servers-and-clients-out.md), but only for names that it had dialled, and a client dials a spare server only when it needs one.

## Fix

Python's default dialer now works as Go's does. It dials the next address after 300 ms, and uses the previous answer if a look-up takes over 50 ms or no name server answers.
Both clients look up every name that they may have to dial as soon as they learn it, unless the application has given them a dialer.

## Test

`TestEveryAddressThatMayBeDialledIsLookedUpAhead`, `TestANameThatWasLookedUpAheadIsDialledAtOnce`, and `tests/test_hosts.py`.

## Cost

Each client process makes one look-up for each server that it knows by name. A dial still waits for a name that has never been answered, as when a client starts while a name server is silent.
