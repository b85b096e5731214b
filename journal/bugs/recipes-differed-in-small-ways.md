# Three recipes differed from their likes

## How it showed

Found by a reading of the recipes in Go and Python side by side, with the leads of independent tests.

- Python's `election.current` raised `Expired` for good after an expiry. Go's recovers.
- A counter's `Value` read files that `Add` refused, such as a number over 64 bits.
- The tooz driver kept a mutex and a future for every group that it had ever joined.

## Cause

`current` used the session that it was given. `Value` had its own parser. Nothing removed the driver's entries.

## Fix

`current` takes the latest session, by Go's rule. `Value` follows the cell's parser. The driver's entries last only while a change uses them.

## Test

`test_the_current_leader_is_known_again_after_an_expiry`, `TestValueReadsWhatAddDoes` and its namesake in Python, and `test_nothing_is_kept_of_a_group_that_was_left`.

## Cost

`current` can wait two seconds after an expiry, where it raised at once.
