# The Python client came late to the replicas

## How it showed

This was found by comparing it with the Go client, [once that was mended](clients-dial-dead-addresses-one-at-a-time.md). In a test of its connector, with thirty proxies that had vanished,
it took 6 s to dial a replica. If they accepted connections and hung, it took longer than a session lasts.

## Cause

It overlapped its connections already, but it tried the replicas only after every proxy, and it waited longer for each handshake from the first on.
Its search from a silent proxy covered three addresses.

## Fix

As in Go, the replicas come next after two silent addresses, the wait for a handshake grows only after three have been slow, and that search covers every address.

## Test

`test_the_replicas_come_next_after_two_silent_addresses`, `test_every_proxy_and_a_minority_of_replicas_hang` and `test_the_search_from_a_silent_proxy_covers_every_address`.
`test_refusals_send_nobody_to_the_replicas` guards what the fix must not break.

## Cost

A client that is short of CPU begins up to four handshakes a second apart before it slows down.
