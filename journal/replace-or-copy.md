# A restore replaces or copies, and callers tell which

**The problem.** Three earlier fixes each taught a restored cell another way to find the old one and halt it. Two rows of KNOWN_ISSUES.md were still open, and the hunt had made the default dangerous: a rehearsal that forgot `--as-copy` halted production.
A cut-off old cell cannot be halted by any means, so the question became what its callers do. With an id, a caller took the first server that had a master. With a bare list it took the larger cell, even if it had heard that one's restoration.

## The flag

| option | why not |
|---|---|
| replace by default, as before | a forgotten flag halts production |
| copy by default | a forgotten flag in a disaster leaves every `ID@` client, and a returning old cell, as they were |
| **neither; exit 2** | chosen. It breaks scripts, which then fail before they change anything |

Inside the program the zero value is now the copy, which harms nobody.

## The callers

| option | result |
|---|---|
| Require an id in every address, and give a restoration an id that the old never leads to | Simplest, but a disaster then changes every client's settings. Refused. |
| Greet every address before each first session | 80 greetings for a list of 80 proxies, where one does now. Not built. |
| **Greet only what the answering cell does not hear** | Chosen. A healthy cell lists all of the caller's addresses, so a login still takes one connection. |

The first idea was to trust all that a cell lists. That is wrong twice: a restoration usually keeps some of the old members' addresses, and its proxies are the old cell's former ones. So a silent member and a former proxy are greeted too, and a proxy now says which members it does not hear.

### How long to wait

At first each such address had a second once it took the connection, and at most nine were greeted. Independent tests found both wrong. Nine unlisted addresses that took connections hid a restoration. And `Dial` took 1 s beside a frozen replica, where `1c4515cb` took 4 ms.

No rule can be both quick and free of a time limit. Until it answers, a slow restoration is a frozen server, and beside a frozen server the caller must take the cell.

| option | result |
|---|---|
| Wait for no address that the cell lists | 4 ms. But a restoration usually has the old cell's proxies, so the shuffle would choose between two cells that both answer at once. |
| Wait without limit for an unlisted address that takes the connection | No slow restoration is missed. But a member that was replaced because its machine hung would shut out every client with the old list. |
| Take the cell at once, go on greeting, and end the session if a restoration answers | Not built. A command has written by then. |
| Have the cell say which silent members it can connect to | Not built. It does not call its former proxies, and `1c4515cb` says nothing. |
| **Greet all at once. An address that the cell lists must keep up with its others, and any other has a turn for each step** | Chosen. It replaced the cap, and the count of which addresses took connections. |

The first version of that forgot the caller's own stalls, after which the restoration's answer could be waiting unread. It now allows more by how late its timer was.

`bastion ls` by a bare list of five replicas of `1c4515cb`, one of them frozen, on two cores of a shared machine. Each program ran 21 times, in turn. All three lose a second when the shuffle puts the frozen one first.

| program | median, ms | worst, ms | runs over 0.9 s |
|---|---|---|---|
| `1c4515cb` | 25 | 1,031 | 4 |
| the first rule | 1,029 | 2,036 | 21 |
| now | 56 | 1,053 | 4 |

**What it costs.** A restoration that is only at addresses which the old cell lists, and is cut off from it, is missed if it is some 25 ms slower. That was 0.1 s to connect and a second to answer, and `TestASlowRestorationBeatsTheOldCell` had to give those up for such addresses.
A new caller greets every unlisted or lost address in its list, where it greeted nine. A client that has a session greets none. An unlisted address that is dark still costs a second.

### A server that takes the connection has its whole turn

25 ms made the choice a matter of chance again: one collection in the restoration was enough. The caller cannot tell a slow restoration from a frozen server, but the old cell can tell it what *it* finds there.
A frozen member takes the cell's own calls and leaves them waiting. A restoration that matters is one that the old cell cannot reach, or it would have halted. So a replica's welcome now lists the members that it reaches, and only those are hurried once they have taken the connection.
`TestASlowRestorationBeatsTheOldCell` has its 0.9 s back at every kind of address.

Nobody calls proxies, so no such word can be had for them. **A frozen proxy that the cell has lost costs each new caller that lists it a second,** and so does a frozen replica of a cell that still runs `1c4515cb`. The tests of a lost server changed to say that.
An independent check found that a frozen replica costs it too if a proxy answers first, since only replicas give that list: 10 of 14 commands waited, where 4 had.
An address that takes no connection in 25 ms and twice the cell's time is still passed over. To wait for that would slow every caller beside every dead machine, and no finite wait would end the case.

## What went

- `unrecorded.go` rebuilt the first state that `b30bd03c` would have made of a backup, to recognise that release's restorations by a hash. It read the backup twice more for each neighbour, and worked only beside the old directory.
- A running client gave up on its cell when an address answered with a *name* such as `prod.1`. A copy with that name ended it too, and a restoration with another name did not. It now goes by the ids.
- Each replica looked up each old host name ten times a second, unless a member answered there. With a pod's search list that was 711 queries a second from a cell of three. The first fix backed off to between 2 and 4 s, which measured 26 a second (77 for five), and the state that told the two cases apart is gone.
  The cost: an old cell whose names have only just come back can serve for up to 4 s before it is called, where that was 0.1 s. That loosened a test, and a review took it back: the old cell elects a master in less.
  Now the master alone looks at every heartbeat, and the others every 3 s. A name in `cluster.local` is looked up with a final dot, which spares the search list. With a pod's resolver that measured 64 queries a second for three replicas, and 114 for five. Other names that are gone cost a pod four times as much.

**Tests.** Fifteen worlds of `TestWhichCellIsMeant`, in Go and Python; `TestCallersPassOverAnOldCellThatHasMoved`; `TestRedialDoesNotTakeACopyForARestoration`; `cmd/bastion/testdata/backup.txt`.
