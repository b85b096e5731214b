# A client could keep audits from some sessions

## How it showed

It was found by reading. A session that came after ones with many long names was never hashed. Nor were the names in a large session whose interests all had one number.

## Cause

The master bounded an audit by the number of interests, and the state by their bytes. When the state stopped first, the master still counted the remaining sessions as done.
A large session is sampled by its interests' numbers, which the client chooses.

## Fix

From cell version 3 the state hashes every session that the master names. Each session also keeps a running sum of the hashes of its interests' names, which every audit of it includes.
That finds a name that was added or loaded wrongly. A name that later goes bad in memory is still found only by a sample, or when the interest is dropped.

## Test

`TestAuditReachesASessionAfterLargeOnes`, `TestAuditCoversInterestsThatHaveOneNumber`.

## Cost

Audits hash differently in cell version 3. At worst one hashes about 9 MiB of names in place of 2. Adding or dropping an interest hashes its name once more, and a session takes 8 more bytes.
