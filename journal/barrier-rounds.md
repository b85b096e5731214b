# A barrier's caller names the round

## The problem

A round was "the next so many tickets". So a call that failed in doubt could not say whether it was a retry or an arrival in the next round, and the barrier had to work that out.
It kept a confirmation as the record of a pass that its party had not heard of, deleted it to record that it had, and remembered in the client a deletion whose answer was lost.
Three fixes each added a case ([one](bugs/barrier-counted-parties-that-had-gone.md), [two](bugs/barrier-retry-counted-twice.md), [three](bugs/withdrawal-on-another-client-lost-a-barriers-pass.md)). Two orders were left, and both were run on `1c4515cb`:

- The first client's withdrawal is held up until the round has passed with its ticket.
- The first client's session ends after the round has passed. That takes no race at all.

In each, the retry waited in the next round, so the other parties would have run a phase ahead.

## Options

| option | |
|---|---|
| Guard the late withdrawal | It mends only the first order. |
| Keep a lasting file for each party's unheard pass | A party that dies just after it deletes that file still cannot be told from one that died just before. |
| **The caller names the round** | Chosen. A retry is the same question, and the answer is one number that only rises. |

## What followed from it

- **A pass is not recorded.** The 5 s by which `Wait` could overrun its deadline have gone, and so has the client's memory of passes. A call for a round that has passed makes no write.
- **Confirmations are ephemeral,** since no other session need delete them. Nothing is left to tidy up, and a withdrawal no longer rewrites the gate: a round that passes late with a party that had confirmed is still that party's round.
- **A confirmation is an interval,** from its ticket to the newest that its caller saw. The round passes if enough intervals share a moment. The old rule needed the first so many tickets, so a killed party held up its round even with enough others behind it. Now it does not.
- **The opener deletes its ticket in the same change.** That changes the listing, which all watch. Python's look at the gate [every 2 s](bugs/late-gate-woke-no-python-party.md) has gone.
- **The 250 ms for which a failed call leaves its ticket stay.** Named rounds make a retry safe, but a new ticket still needs a new confirmation from everybody, so [a crowd that times out](bugs/barrier-of-retrying-parties-never-opened.md) would starve.

## Old files and old callers

An old caller takes any name with a `+` for a ticket, and a party's name may have one. An old gate holds a ticket, which as a round would let everybody through for ever.
So the new files are in a subdirectory, which an old caller ignores. At one path the two kinds are two barriers: neither counts the other, and neither can open the other's gate.

A new caller could have refused to wait beside an old ticket. But a killed caller's ticket lasts as long as its session, so that would fail the very restart that upgrades it.

## Cost

The call has a new argument. Work that counts from the start again at the same path passes at once, so each run needs its own path or higher numbers. Surplus callers pass with their round, where they made up the next.
A barrier has one more directory.

A call reads the gate before it takes a ticket, which a small round notices. These are four runs of Python parties as threads of one process, with a cell of one, on three busy cores:

| parties | ms a round, `1c4515cb` | now |
|---|---|---|
| 3 | 20 to 39 | 29 to 41 |
| 50 | 964 to 1,216 | 931 to 1,303 |
