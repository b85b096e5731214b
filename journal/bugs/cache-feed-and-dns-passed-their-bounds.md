# A cache, a feed and DNS passed their bounds

## How it showed

Independent tests of the clients and of DNS found these.

- Beside 10,000 watches, a cache of 16 MiB kept 165 MiB of unwatched files.
- A Go feed that was polled every 10 ms received 88 MB for 1 MB of changes.
- A thousand AAAA queries a second, for a group of 20,000 with no IPv6 address, left most other queries unanswered.

## Cause

Eviction gave up when five random entries were all watched. Each `Next` sent a new request, though the cell still answers one that was cancelled. A query went through members until it had 100 records.

## Fix

In Go and Python, eviction chooses only among unwatched entries. A feed keeps its request for the next `Next`, as Python's did.
A query that 400 children do not satisfy turns to an index of the listing. To index at once would have made each change of a busy group dear for ordinary queries.

## Test

`TestCacheKeepsItsBoundBesideManyWatches`, `test_it_keeps_its_bound_beside_many_watches`, `TestAFeedThatIsPolledBrieflyIsSentAChangeOnce` and `TestAQueryThatFewMembersAnswerDoesNotParseThemAll`.

## Cost

16 bytes for each cached name. If watched files fill the bound, no others are cached. A feed that is dropped in an outage keeps one request until that ends. DNS indexes up to 262,144 members, or one larger group.
