# A Python client's hung dials took every thread, and its sessions expired

## How it showed

Independent testing of the real programs, under Python 3.12.1 after the main thread had returned. A process had four clients, which had been given two followers of five. Those two froze.
All four sessions expired while three replicas served (R28, R105). A process at its limit of threads was open to the same, under any release.

## Cause

Each attempt to connect had a thread of its own, and one to a frozen server kept it for 6 s. An attempt that got no thread counted as a failure of its address.
Each round begins with the given addresses, so every thread that came free went to a frozen server again.

## Fix

An attempt needs no thread. The thread that runs the session makes the TCP connection, the TLS handshake and the greeting, on sockets that never block (`_steps.py`).

Two things still block, and so need a thread: a look-up of a host name, and an application's own dialer, which keeps it only until TCP has connected. If there is none, a name's last answer is used.
Otherwise the attempt waits its turn for a thread, oldest first, while the client goes on to other addresses.

## Fixes that failed

[Spare threads, and then a reserve of them for dials](python-3-12-could-not-dial-or-resign-at-exit.md). Any fixed number can be used up by enough clients.

## Test

`test_a_hung_server_keeps_no_thread_from_the_dial_of_a_sound_one`, and `test_a_client_connects_again_when_no_thread_can_be_started`, which now has no spare either.

## Cost

The arithmetic of a TLS handshake is done by the thread that renews the session. The default of `connect`'s `dialer` is now `None`.
