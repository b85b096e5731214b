# ZooKeeper's ACLs at the other ports

A node that only ZooKeeper's ACL closed could be read through any other port. The rule against that is A5, and `model/rights.pml` is its model.
Nothing here was measured; the options were judged by what they can get wrong.

## Who passes

Caches, shared reads and shared feeds go by the principal. So the verdict must depend on nothing else.

| scheme | admits an ordinary client |
|---|---|
| `world:anyone` | always |
| `x509` | if the id is `CN=` and its principal's name |
| `digest` | never: it has no way to give a password |
| `ip` | never: a session moves between addresses, and a proxy shares answers among them |

Administrators pass, so in the clear nothing changes. The grant must have ZooKeeper's right to read, for contents and for listings alike.

## Choices

| question | chosen | not chosen |
|---|---|---|
| From when? | Cell version 7, since a `setACL` must raise the node's versions to invalidate it. | To judge reads at once. A cache would go on serving a node after `setACL` had returned, and a mirror would keep a stale copy in silence. |
| Copies from before the rise | The master revokes everyone, and raises the version once that has been acknowledged. Meanwhile only ZooKeeper's nodes are kept out of caches. | To skip that in a cell with no mount: one may be on its way through the log. |
| Feeds from before the rise | The rise draws a revision, which no tenant's feed crosses. | To treat it as a change to a list, which would disconnect every ZooKeeper watcher. |
| A change's guard | The node's ACL is copied, if it names a principal. So are those above it, up to 512 bytes each. A longer one is referred to by its generation, and is found in the tree, or else in the record of its node's next change. | To copy all: a small write could then take 128 KiB of the record. A table of past ACLs, which needs a hash at each write and a life of its own. |
| Shared reads | No change. The first design had one, but proxies share only within a principal. | |
| Writes | No change. Other ports can only set the cell's ACL and take Bastion's lock, which the cell's ACL guards and ZooKeeper's clients do not share. | |
