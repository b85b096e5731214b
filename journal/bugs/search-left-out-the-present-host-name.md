# A client that was given one host name stayed for up to 10 s with a proxy that was cut off

## How it showed

Found by independent testing of the real programs. Pinned clients were given one name for three proxies, and the first proxy lost the replicas.
Writes waited 6 to 10 s, in Go and in Python. With the three addresses as a list they waited 0.2 s.

## Cause

A search left out the address by which the present connection had been made, even if that was a name for other servers too.

## Fix

Such a name stays in the search, and the present server is dialled after the name's others.

## Test

`TestASearchTriesTheOtherServersOfThePresentHostName`. In Python, `test_a_search_tries_the_other_servers_of_the_present_host_name`.

## Cost

A search may spend a handshake on the present server, if the name's other addresses are down or are the same machine's.
