# The word about images outlived its command

Found by an independent test of replicas and disks. `member add --images-destroyed` timed out, since the second new replica of a cell of one was not up.
A disk snapshot of the sole voter was made later. Then the replica started, and the cell grew by itself. That snapshot, started out of its peers' hearing, granted a lock that was held.

**Cause.** The master kept the word (`leader.images`) for the promotion, however much later that came. Every growth that takes the word did so. A removal is announced by the request itself, and was not affected.

**Fix** (`consensus/reconfigure.go`). The master keeps nothing. A promotion that needs the word is announced by a request that bears it, and finds the learners ready.
The command has always repeated its request until then, 0.8's too. A word that lapses after a second was the other choice, and would have been one more timer.

**What the word covers.** An image that is made while the command runs is as dangerous, and the refusal said "made so far". It now says to make no other until the change is complete, as do the flag and the guarantees.
No rule can close this: the operator destroys the images before he types the command. To announce the growth at the first request would narrow it,
but a cell of one that then restarted would wait for a replica that may never have been started. That was wrong: [a rule closed it](image-made-during-a-growth.md), and the word is again about the past.

**Test.** `TestWordDoesNotOutliveItsCommand`, for one voter and for growth by four.

**Cost.** A growth whose command has ended must be asked for again. The master's line in `bastion status` says so.

**The finder's script** waits for the growth that no longer comes. In a copy, if the cell has not grown after 15 s, the operator checks that the status asks for the word, destroys the image and repeats the command.
That copy shows two masters before the fix, and none after it.
