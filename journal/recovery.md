# Recovering from an expiry

## The problem

After an outage of 82 s only `election.Lead` came back. A live service was still missing from its group seven minutes later,
`config.Get` kept failing, and `bastion join` had exited. `Lead`, the DNS server and Python's `Candidate` each had a loop of their own
to dial again, with no jitter, no backoff, and a session for each loop.

## The options

Only the last was built. The others were rejected on paper, so they have no numbers.

| option | for | against |
|---|---|---|
| A client swaps its session underneath. | No new API. | `Done`, `ID` and `Err` lose their meaning. A former holder's unguarded writes would begin to succeed again. |
| `Join`, `Watch` and `Observe` recover under their old names. | Old programs gain with no edit. | The old manual said to `Redial` and join afresh. Such a program would be in its group twice, and stay there after `Leave`. One that takes the end of a loop for the loss of its locks would never hear of it. |
| A client stays one session, and `Recover` gives a shared replacement. New names use it. | A lock cannot come back. Old loops end as they did. | Two names for joining, and for each kind of watch. |

What could only fail for good (`Get`, `Members`, `Current`, the resolver) recovers under its old name, and so do the commands.

## Details

- The replacement is opened only when somebody asks, so an idle program stays away after an eviction.
- `Get` must not hang a request for a whole outage, yet one that is called rarely should not fail when the cell is well. So `Current` waits only in a recovery's first 2 s.
- The pause is between a quarter and the whole of 1 s, doubling to 32 s, and is forgotten after 128 s. The dialler's own backoff would not serve: it starts afresh with each session, and an eviction fails no dial.
- After an outage the cell keeps a session that its client has given up, with its member's file. So a member joins again under a new name, and `Leave` waits until the earlier names have gone too.
  Without that wait, the test finds the address listed after `Leave` has returned nil.
- A resolver that keeps its addresses in jeopardy still drops them at an expiry, as it did, until the next session confirms them.
- The tooz driver keeps its own replacement, since it must also replace a client after a fork.

## What it costs

A cache hit took 505 to 557 ns, and 516 to 534 ns through `Current` (three runs each, on busy cores).
A leader whose session has expired campaigns 0.25 to 1 s later than it did, and up to 32 s later if it keeps losing sessions.
A client must now be closed even after an expiry. The return of a large fleet was not measured.
