# An ordered feed of changes

## The problem

A controller that follows a tree needed a watch for each name, failed past 65,536, saw changes merged, and made every writer wait for it.
P14 asks for every change once and in order. [The design as built](../internal/core/master/feed/README.md) is beside the code.

## Choices

Only the chosen options were built. The others were set aside by argument, and have no numbers.

| question | chosen | set aside, and why |
|---|---|---|
| push or pull | Long polls that carry a revision. They reuse the resending of calls, the outbox, the pools and the pacer. | Subscriptions with credit: state in the master, proxy and client to rebuild at each failover, and a queue for each slow subscriber. Pull costs a request for each page, and a change can wait one round trip for the next poll. |
| the record | Bytes in blocks that are used again, with contents. | Adding to the listings' record: it holds pointers, allocates for each change, and has no contents. Without contents a subscriber reads each file, and sees only its latest. |
| a subtree at one revision | Pages of the present, each with the changes since the last. | Undoing changes back to the first page's revision: that needs old contents, and a record that lasts as long as the slowest reader. The price is that the client holds the whole subtree. |
| rights | The master filters for each principal, and proxies share within one. | Sending proxies every change with its ACL: they know no lists, and a stolen one would see everything. The price is one call for each principal at each proxy. |
| a list changes | `MISSED`, but only for the principals that joined or left. | Keeping old lists. |
| contents on disk | The client reads them by ordinary reads, between pages. | Parking a page for thousands of fetches, during which its revision would go stale. |

`ReadTree` first returned a sorted slice. To sort a million paths between the last page and the first poll only uses up the record, so `Tree.All` sorts instead.

The pages were first a repeated field of `Reply`. That made every reply 32 bytes larger in memory, those that lanes remember too, and `TestWeightsCoverWhatIsHeld` failed. Behind a pointer they cost 16.
