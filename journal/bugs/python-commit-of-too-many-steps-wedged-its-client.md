# A Python commit of very many steps stopped its client for good

## How it showed

Found by independent testing of the real programs. A commit of 40,000 small steps never returned. Every other call of that client then timed out, while it kept its locks.

## Cause

`commit` checked the size and not the number of steps. A proxy hangs up on a frame with so many parts, and the client sent it again first on each new connection.

## Fix

`commit` raises `Invalid` for more than 128 steps, as the Go client does.

## Test

`test_a_commit_of_too_many_steps_is_not_sent`.

## Cost

None.
