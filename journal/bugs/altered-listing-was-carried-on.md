# A fault in a client's listing was carried from version to version

## How it showed

A review of the caches found it by reading. A bit that flipped in a cached name was served for as long as the listing was kept, since every later read brought only changes.

## Cause

The answer's checksum covers the changes, and the master's count covers the length. Nothing covered the names that the client already had.

## Fix

In Go each node of the tree has a checksum, and in Python the whole listing has one. The client verifies all of its copy before it applies changes, and otherwise reads afresh.
A hit between two changes is not checked, as for a cached file.

A running sum from the master would also cover a mistake in applying changes. It needs a field in every directory and a new protocol, and the client would still have to read its whole copy to compare.

## Test

`TestAListingThatWasAlteredInTheCacheIsReadAfresh`, and `test_a_listing_that_was_altered_in_the_cache_is_read_afresh`.

## Cost

Each update now takes time in proportion to the listing:

| children | Go | Python |
|---|---|---|
| 1,000 | 3 µs | 0.2 ms |
| a million | 7 ms | 0.4 s, beside the 0.06 s that it took to copy them |
