# A Python client kept, or gave up because of, the name that a server with no cell gave

## How it showed

Independent testing of the real programs. A proxy restarted in an outage. It had been given a stray replica of another cell as well as ours, rightly joined neither, and meanwhile answered in the stray's name.
A `Candidate` whose session had expired ended for good with `Invalid: this is cell "other", not "prod"` (R110). And a `connect` that first heard the stray's name was refused once the proxy had joined the right cell.

## Cause

The client kept the first name that it heard, and counted a refusal under another name as proof that its cell had been replaced, even from a server that had no cell id.

## Fix

A name counts only if it comes with a cell id. The client never used a connection to a server with no id, so it reaches no cell that it could not reach before. This holds against proxies of earlier releases too.

## Test

`test_the_name_of_a_server_that_has_joined_no_cell_is_not_kept` and `test_the_name_of_a_server_that_has_joined_no_cell_is_no_reason_to_give_up`.

## Cost

If another cell takes the place of ours, `reopen` raises `Invalid` only once that cell has an id. Until then it keeps trying, as in an outage.
