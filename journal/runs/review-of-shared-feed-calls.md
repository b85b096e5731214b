# Leads about feeds that share a call, and about a barrier's waits

A reading of `1e713fb4` and `e84de36a` gave these. Each was read again and tried on a real cell. None was a bug.

| lead | finding |
|---|---|
| One caller's edit of contents changes another's answer | Go gives strings, and Python `bytes`. Each feed and mirror builds its own changes and nodes. |
| A feed joins a call from before its right was withdrawn | It can get only a page that was made while it had the right, as it already could from a proxy. That has no later change. A feed's first call and a mirror's `View` share nothing. |
| A feed joins a call from before a change that its caller has seen | The page then lacks that change, and the feed asks again. |
| One feed's timeout or cancellation harms the others | The call lasts until its last feed leaves. |
| Python's `await_children` spins | It would take a watch that ends with `Unavailable`, and none does. A party looked at most 6 times in a wait of 5 s or more: idle, closed, in jeopardy, expired, with its directory deleted, or with its right withdrawn. |

One client's feeds had random timeouts, beside mirrors that were closed at random, under writes and then a withdrawal of the right.
Go, under the race detector, checked 60,000 commits and 12,780 views, and Python 10,800 and 3,889. None was wrong, stale or from after the withdrawal.
