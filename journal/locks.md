# A lock belongs to its name

## The problem

What happens to a held lock when its node is deleted? In Chubby the holder's handle becomes invalid, and it is told by an
event. Until that arrives, somebody can create the name again and lock it: two holders of what users think of as one lock.

## Options

| | against it |
|---|---|
| the lock goes with the node | breaks P6, and P2 as users see it |
| refuse to delete a locked node | an advisory lock would block a change; and an expired session's ephemeral file must go, locked or not |
| **the lock stays with the path** | a lock can exist without a node, for a while |

Acquiring needs the node to exist, so a misspelt path is an error. After that the claim is independent of it.

## Smaller choices

- **Lock-delay is the expired holder itself**, kept in the list and marked invalid until the master commits the end of its
  delay. It conflicts exactly as it did in life, is saved with the lock, and so outlives a failover (Consul's does not).
- **Each `Acquire` is its own claimant**, so two goroutines of one client exclude each other.
- **A sequencer carries a tag** derived from its holder's secret token. A guessed number is stale, not valid.
- **Only its session may write or delete an ephemeral file.** P6 says that a session keeps it unless it lets it go.
- **F2 protects inherited sessions only.** As written it would have kept a new cell from expiring anybody in its first 57 s.
  A session opened under the present master has seen no failover.
