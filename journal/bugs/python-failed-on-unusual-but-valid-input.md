# The Python client failed on unusual but valid input

## How it showed

Independent testing found that `election.current` raised `UnicodeDecodeError` if the leader's address was not UTF-8, which Go and the gateway can publish (R112).
Reading the code near it showed that tooz, given `timeout=inf`, did not wait at all for a change of membership.

## Cause

The address was decoded strictly. A deadline that never comes has no time remaining, which was taken for zero.

## Fix

Bytes that are not UTF-8 appear in the address as escapes, such as `\xff`. An endless timeout is the longest that `threading` allows.

## Test

`test_a_leader_whose_address_is_not_utf_8_is_reported` and `test_an_endless_timeout_is_not_taken_for_none_at_all`.

## Cost

None.
