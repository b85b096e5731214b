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

That would have cost every command a second for as long as one machine was dark. So an address that the cell has itself lost gets 100 ms and two round trips to take a connection, and the whole second only if it does. (A flat 250 ms, counted from the start of the round, broke the 200 ms of `TestAnOrdinaryStartTakesOneGreeting`.) An address that the cell has never listed always gets the second.
At most nine are greeted, or a dark zone of proxies would cost each new client dozens of connections.
An independent test put twelve dead addresses before the restoration's, and got either cell by chance. So an unlisted address that takes no connection is not among the nine.

**What it costs.** A caller with an id now asks for the list of proxies, as the others did. A restoration that is slower than those times, or is beyond the nine, counts as out of reach.

## What went

- `unrecorded.go` rebuilt the first state that `b30bd03c` would have made of a backup, to recognise that release's restorations by a hash. It read the backup twice more for each neighbour, and worked only beside the old directory.
- A running client gave up on its cell when an address answered with a *name* such as `prod.1`. A copy with that name ended it too, and a restoration with another name did not. It now goes by the ids.
- Each replica looked up each old host name ten times a second, unless a member answered there. With a pod's search list that was 711 queries a second from a cell of three. It now backs off to between 2 and 4 s, which measured 26 a second (77 for five), and the state that told the two cases apart is gone.
  The cost: an old cell whose names have only just come back can serve for up to 4 s before it is called, where that was 0.1 s. Leaving the quick look-ups to the master would have kept that time, and still made 400 queries a second in a cell of five.

**Tests.** Eleven worlds of `TestWhichCellIsMeant`, in Go and Python; `TestCallersPassOverAnOldCellThatHasMoved`; `TestRedialDoesNotTakeACopyForARestoration`; `cmd/bastion/testdata/backup.txt`.
