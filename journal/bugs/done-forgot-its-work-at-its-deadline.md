# A queue's `Done` forgot its work at its deadline

## How it showed

Found by an independent test of the clients. On a slow link `Done` reported a conflict, but the rewritten item stayed taken for the life of the session.
A `Done` that was repeated after a timeout gave a conflict whether or not the first had succeeded. In Python, a block that caught the failure of `done(steps)`
had the item removed without them, and `take(timeout=0)` failed though an item was free.

## Cause

Both of `Done`'s round trips ran under the caller's deadline, and their answers were dropped when it passed. The block remembered only removals in doubt.
`take` gave the cell no more time than it gave the queue.

## Fix

In Go and Python a removal runs to its end in the background, as a release does. It puts the item back after a conflict unless it sees the item unchanged.
A `Done` with the same steps waits for the removal that is in doubt. To infer the outcome from the claim's absence would need another round trip, which could time out too.
A block that gave steps never removes the item without them. A `take` with a timeout of 0 waits for the cell, but for no item.

## Test

`coord/done_test.go`, and four tests in `test_coord.py`, from `test_done_puts_back_a_rewritten_item_after_its_timeout` on.

## Cost

A `Done` has no deadline at the cell, so in an overload it waits and has an unknown outcome, where it could be shed. `Op.Equal` is new.
