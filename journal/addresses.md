# Which cell an address means

## The problem

A new caller let its addresses [vote](bugs/stale-address-led-to-another-cell.md), and believed the only cell that answered within a second or two.
So if its own cell was down or slow, and one stale address led to another, it wrote there. Seven tests of known issues showed forms of that.
No timeout can mend it: `a,b,x` with only `x` alive looks the same whether `x` is a stray or `a` and `b` were replaced long ago.

## The decision

The caller may say which cell it means, and if it does not, silence counts for nobody. [docs/addresses.md](../docs/addresses.md) has the rule.
It is one pure type, `dial.Census`, and Go and Python are tested against one table of worlds. It was not model-checked. A seeded test varies silence, wipes and old lists.

| question | chosen | rejected, by argument |
|---|---|---|
| How does an id outlive a restore? | The new cell has its own id, and keeps its ancestors' in its log position. Backups already had the old id. | To reuse the id: sessions and proxies could not tell the two cells apart. |
| Does a name take the first match? | Only if that cell accounts for the whole list. Otherwise the rest get one round. | Always: a cell that is founded again has the same name, so a name would be less safe than none. |
| Does a listed member count at once? | Likewise. An answer beats a list. | Always: a stray that still lists one of our addresses would own two of three. |
| How does a cell recognise its proxies? | A new caller asks for its live and former ones, up to 5 KiB of each. | To send the list in the hello: the server cannot resolve names as the caller does. |
| How much does a host name weigh? | Each server counts, and a cell also needs a part in half of the entries. | Servers alone: one stale name for five would beat two right addresses. |
| How does `status` work with most members down? | The lists of a cell with no master count, once every given and listed server has had a round. | To believe any lone server. |

## What failed

- The first rule gave an empty replica to nobody. Then `member add` could not reach a cell of one by the list `r1,r2`, as two tests on real processes showed.
  A replica that was started with the cell's name and all its members now counts for it.
- At first `status` trusted an old list before it had asked the members in it, one of which may have a master and a newer list.

## What it costs

`bastion ls` against five replicas and two proxies on three cores of a busy machine, the programs taking turns. Each figure is the median and the worst, in ms.

| list | runs | `b30bd03c` | bare | with the id |
|---|---|---|---|---|
| the members | 21 | 23, 33 | 21, 30 | 22, 27 |
| the members, by other names | 21 | 23, 29 | 22, 30 | 21, 27 |
| two proxies | 21 | 26, 37 | 23, 30 | 23, 35 |
| one of them dead | 7 | 26, 38 | 22, 29 | 22, 24 |
| one of them hung | 7 | 2,028, 2,035 | 2,028, 2,032 | 29, 1,023 |
| two members hung | 7 | 27, 1,024 | 1,022, 2,021 | 19, 1,030 |
| the same, by other names | 7 | 123, 1,126 | 1,023, 2,021 | 20, 2,018 |
| two members hung, again | 41 | 38, 2,050 | 1,028, 2,042 | 39, 2,033 |

The means of the last row were 401, 716 and 495 ms. Each program loses a second for every hung address that its shuffle puts first, which should average 500 ms.
The bare list's excess is about two standard errors, and its worst case is the same. But it was the slowest in all three rows, and we did not show that to be chance.

With all five members dead and a stray in the list, `b30bd03c` wrote to the stray and exited 0. Now `put` exits 3.

The main job was not measured: a client that has a session runs none of this. Other costs:

- A bare list in the clear waits if half of it is silent and unlisted, as with two load balancers of which one is down.
- A proxy that is given one bare address no longer samples what is behind it.
- While a cell has no master, a new caller without an id may greet half of a long list of proxies, nine in each round. It used to greet three.
