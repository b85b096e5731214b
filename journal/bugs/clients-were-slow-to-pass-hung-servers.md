# Clients were slow to pass hung or flapping servers

## How it showed

An independent test of the Python client hung three servers and cut off a fourth. Holders with a lease of 3 s lost their sessions, in Go too.
In a recorded check, calls waited 5.5 s at a proxy whose link flapped and then failed.

## Cause

Each hung server had a second, whatever the lease. And the pings that piled up in the flap made the proxy say that it was busy, so its clients allowed it up to 5 s more before they searched.

## Fix

In Go and Python, a session waits an eighth of its lease between its first handshakes, if that is under a second. The first fix went by the lease that the client asked for, and so missed a cell whose default is short. The allowance before a search is at most 3.5 s.

## Test

The shared scenario "a short lease outlasts three hung servers" and the next, `TestShortLeaseThatTheCellChoseOutlastsHungServers`, `test_hung_servers_are_passed_by_the_lease_that_the_cell_chose`, `TestACallSearchesInTimeThoughItsProxyHasBeenBusy`, and its namesake in `test_monitor.py`.

## Cost

Where servers are only slow, a session with a lease under 8 s begins its first five handshakes sooner. A waiting call leaves a proxy that is really busy up to 1.5 s sooner. Neither was measured with a large fleet.

Later waits grow from that shorter one too. With a lease of 3 s, five hung servers and a proxy with no master, the scenario's worst case fell from about 7.2 s to 4.2 s, which is still over the lease.
Seed 620003 of the recorded check had those six faults, but was not run again.

With the default lease, more than four hung servers still take over 5 s. A client cannot tell them from crowded ones, which more handshakes would crowd further, and no faster pace was tried.
