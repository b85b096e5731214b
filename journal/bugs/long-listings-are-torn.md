# A long listing showed a state that never was, or could not be had at all

## How it showed

Found by an independent review.

While a token was moved between the two ends of a large directory, `GET` and `bastion ls` showed two tokens or none in 26 and 46 tries of 100, and `GET`
gave that an ETag. `List` was right, but a group of 40,000 in which 100 members restarted each second could never be listed.

## Cause

Each page was read at whatever version the directory had then. `Entries`, which `GET` and `ls` use, did not compare the versions. `List` did, and started again.

## Fix

A read of a later page names the first page's version (`Read.at_version`). Whenever the master tells of a long listing's version it keeps a copy-on-write snapshot of the tree's index,
and answers from that (`master/listing.go`). A snapshot is not used once anybody may have gained the right to list the directory.
`Entries` reads all the pages before it yields a child, in Python too. It and `GET` start again if a page has another version, and `ls` fails and prints nothing.
A first version of `Entries` yielded page by page and failed then, but `TestLargeDirectoryComesInPages` in `lab/promises` rightly expects a loop over it to outlast a failover.

## Test

`TestALaterPageHasTheVersionOfTheFirst` and `TestAnOldVersionOfAListingIsGivenUp` in `internal/core/master`; `TestEntriesAreOneMomentsView`
in the root package; `TestAListingIsOneMomentsView` in `internal/front/web`.

## Cost

`Read` has a new field, which an older master ignores. The master may hold about 100 MiB more. `Entries` and `ls` hold a whole directory in memory. `ls` can now fail, if the directory changes and, before its last page,
8,192 nodes come or go in the cell or there is a failover. `Entries` fails if that happens eight times in a row.
