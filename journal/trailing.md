# What trails the state

## The problem

The index of children was over half of applying a join or a creation, and the feeds' record a third of an overwrite. Readers stood still for both, though few reads need either.

## Who does the work

The design had an indexer's goroutine, for which readers would wait. That needs a way to park and wake each kind of query, and a reader would wait for a thread to be scheduled.
Instead Install leaves each part a list, and **whoever next needs the part does the list first, under its mutex.** `Settle` is only a caller that usually gets there before the others.
So no query can see a part behind, nothing is woken, and the simulator needs no new step. Install settles what the last one left, so no list is longer than an entry's.
The cost is that a listing or a feed can wait for as long as one entry's list takes.

| part | is settled by | µs that left the stop |
|---|---|---|
| the index of children | listings, scans, audits | 5 to 7 for each node that comes or goes |
| recent changes to listings | a listing's changes | about 1 for the same |
| the feeds' record, and its index | feeds | 0.5 for a write. Its encoding, as much again, is in [the plan](plan-and-install.md). |
| the compaction of the interest log | a save | not measured |

ZooKeeper's events do not trail, since nearly every write's reply reads them.

Each item of a list is sealed as it is made, and checked as it is settled (S5). At first they were not, and a bit that flipped meanwhile would have put a wrong name in a listing that no sum covers.

## A cheaper index

A change searched the tree of leaves four times, compared keys that lay in cold runs, and hashed three runs. Now a leaf is changed in place, the tree has the first 48 bytes
of each key beside its pointer, and only the run that changes is hashed. In a pair of runs a join settled in 6.1 µs, not 9.0; the other steps, which had not changed, were a fifth quicker in that run too. So call it 15%.

What is left is a search (a third), the scan and copy of a run of up to 64 children (a third), and two hashes of it. Shorter runs would halve the last two, for about 3 bytes a child. We did not try that.

The chain of ACL names above a write is now remembered for the rest of its entry, unless that changes some directory's readers. Its gain was not measured alone.
