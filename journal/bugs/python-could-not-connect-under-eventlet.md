# The Python client could not connect under eventlet's resolver

## How it showed

While [dials were moved off their own threads](python-hung-dials-took-every-thread.md), a trial under eventlet 0.33.1, with all that it patches, failed to connect to any address:
`getaddrinfo() got an unexpected keyword argument 'type'`.

## Cause

That release replaces `socket.getaddrinfo` with a function whose parameters have other names.

## Fix

The arguments are passed by position. Ten clients in green threads then connected in TLS, by name and by number, and kept their locks when two followers of five froze.

## Test

Those of `test_hosts.py`, whose stand-in for `getaddrinfo` now takes no keywords.

## Cost

None.
