# ZooKeeper's ACLs at the other ports

A node that only ZooKeeper's ACL closes can be read through any other port. `TestKnownIssueZooKeepersACLKeepsNothingFromOtherPorts` shows it.
This is a design. It has been neither modelled nor built.

## Who passes

Caches, shared reads and shared feeds go by the principal. So the verdict must depend on nothing else.

| scheme | admits an ordinary client |
|---|---|
| `world:anyone` | always |
| `x509` | if the id is `CN=` and its principal's name |
| `digest` | never: it has no way to give a password |
| `ip` | never: a session moves between addresses, and a proxy shares answers among them |

Administrators pass, so in the clear nothing changes. The grant must have ZooKeeper's right to read, for contents and for listings alike.

## What must change

1. `PermitRead`, `MayReadNear`, revalidation and `OpCheck` judge both ACLs. `OpCheck` is part of an entry, and so needs a cell version.
2. An answer for a node that is not open to `world` is never shared between principals, and its name is never treated as popular.
3. A `setACL` or import that changes who may read raises the node's `aclGeneration` and listing version, and `zkTouches` names both answers. It then waits for cachers, as A2 requires. That changes records, and so needs a cell version too.
4. The rise to that version takes rights away. It must make every session but the administrators' revalidate, as dropping `*` from a list does, and end feeds that would cross it.
5. A `readGuard` has, for each such node, the principals that its ACL admits. The same change is recorded as `ACL_SET` and moves `readersSet`, so that feeds and mirrors need no new rule. An ACL may have 4 KiB and a path 32 levels, so guards should refer to those sets and not copy them.

To judge reads alone, with no version, would be quick. But a cache would go on serving a node after `setACL` had returned, and a mirror would keep a stale copy in silence.

## The model

Add a second way to lose a right to the model of caches, with a proxy that shares answers. No read may succeed once the `setACL`, or the rise, has returned.
Controls that must fail: no invalidation at `setACL`; sharing by the cell's list alone; no revalidation at the rise. Then add `setACL` and imports to `TestFeedsAndWatchesUnderRandomChangesOfRights`.

## The upgrade step

Before the rise, give each ordinary reader of a protected node an `x509` grant.
