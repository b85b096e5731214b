# A principal with no rights could delay the creation of any file

## How it showed

Found by an independent review.

A session that could read nothing asked for a name in a private directory while it was absent, and never acknowledged. Each creation of that
file, as by each new leader, then waited a whole cache lease.

## Cause

That a name is absent is no secret, so anybody could cache it. A watch for a file's creation relied on that.

## Fix

A session gains an interest in an absent name only if it may read the nearest node above (`master/absent.go`). The watch of any other waits at the
master, which answers it after the next change to the name. The separate bound on such interests is gone with them.

To skip such cachers in an invalidation would be unsafe: one may have had the right when it cached, and a change to a directory's ACL does not invalidate the
absent names below it. So a change waits for it, and if that takes over 100 ms its interest is removed.

An independent review then found that such watches could spin. A client has room for 64 long polls, and turns the rest into plain reads after 100 ms.
So 200 idle watches made 1,370 calls a second, for ever. Both clients now do that for absent names only once a second. Clients of earlier releases still spin.

A client that may read a file can still delay each write to it by a cache lease. That is the price of P4, since a silent cacher cannot be told from one that is cut off.

## Test

The script `acl_absent`, and `TestManyWatchesOfAbsentPrivateNamesAskSeldom` with its twin in Python. `TestAPrincipalWithNoRightsHoldsLittleMemory` allowed it 1 MiB, and now allows it nothing.
`quota_interests` and `TestAnInterestInAForbiddenFileTellsNothing` now give their principals the right to the interests that they need.

## Cost

Such reads always go to the master, and such a watch asks again every 5 s. A first read by anyone but an administrator looks its name up once more.
A session whose long polls are all in use may learn of a creation a second late. No format changes.
A client of an earlier release spins if it watches more than 64 absent names in directories that it may not read: each watch past the 64th asks
about ten times a second, until the client is upgraded or given the right to read the directory.
