# Listings over HTTP took memory without bound

## How it showed

Found by an independent review.

400 requests of 60 bytes, for a directory of 60,000 files, took a proxy from 35 MiB to over 5 GiB in 9 s.

## Cause

`GET` gathered a whole directory, and then copied it twice, before anything was charged to its connection.

## Fix

The JSON is made entry by entry, and charged as it grows, so a caller that holds too much loses a connection, and that ends the request. A server makes one listing at a time for each principal,
since a page is charged to nobody while it is on its way. A gateway's answer is charged while it waits to be encoded.

## Test

`TestAListingIsChargedAsItIsGathered` in `internal/front/web`.

## Cost

A principal's listings at one server wait for each other. One of over 128 MiB is refused with 413, and must be read in pages with the call `List`.
