# A stray replica keeps a new proxy from its cell

## How it showed

Found by independent testing of the real programs. A proxy was given a replica that was cut off from its peers, and a stray of another cell. It never joined, though those peers had a master.

## Cause

At first, [an earlier fix](proxy-led-to-another-cell.md) held the addresses that the first server had named to the id that the last one had told. Now the proxy waits on purpose.

## Why it stays open

The proxy sees two servers of two cells, neither with a master, and one of them has peers that do. It sees just the same if the stray's peers have the master, and its own cell has none.
Any rule that joins in the first case joins the wrong cell in the second. We tried one: it sought the cell that most answers led to, and both in a tie, and [a write went to the other cell](stray-led-a-proxy-to-another-cell.md).

The wait ends when a given server has a master and its cell [wins the vote](stale-address-led-to-another-cell.md), or when `--cell` is corrected. The proxy's log says where each address leads.

## Test

`TestStrayDoesNotKeepANewProxyFromItsCell`, which is expected to fail.
