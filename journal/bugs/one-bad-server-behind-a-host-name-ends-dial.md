# One revoked server behind a host name made `Dial` fail while the cell was well

## How it showed

Found by independent testing of [the fix for a list of addresses](one-untrusted-server-ends-dial.md). A name had four addresses, and at the first was a revoked former member that still ran.
Every dial by that name failed with `ErrPermission`, in Go and in Python.

## Cause

A dial took the first address that accepted a connection, which was the same one each time. And the client counted by the name, so one server was a majority of one.
A server of another cell, one that was hung, and one with no master hid the others in the same way.

## Fix

An address whose handshake failed, or whose server had no master, is dialled after the name's other addresses. That holds for servers too.
A client tries a name again in the same round until each of its servers has had a turn, and counts each towards the majority.
Only the addresses of one family count, since `localhost` and many other names have an address in each for one machine.

## Test

`TestEachServerBehindAHostNameCountsAsIfItWereListed`. In Python, `test_each_server_behind_a_host_name_counts_as_if_it_were_listed`
and `test_servers_of_a_name_that_are_hung_or_fail_the_handshake_do_not_hide_a_sound_one`.

## Cost

A client with the wrong authority waits for its timeout if half or more of a name's addresses are down.
A hung server behind a name costs a dial 1 s in Go and 2 s in Python. A dialer that the application supplies resolves names itself, so to the client each name is still one server.
