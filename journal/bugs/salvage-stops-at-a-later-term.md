# No bug: a salvage leaves out entries that it cannot join to the store

If damage hits the log's copy of the store's last entry, and the next entry has a later term, a salvage leaves out the rest of that log.

It has to. The store's entry, of term 5 say, may have been committed only in term 7. Before that, a master of term 6 may have put another entry
at that index, and more after it. A store can be ahead of its own log, so the log may still hold that abandoned history, and the one frame
that would tell the two cases apart is the damaged one. Joining them could give a state that the cell never had, with no warning.
Leaving them out is reported in a `MISSING` line, and the other replicas' copies are usually whole. No promise covers a cell in which most disks are bad.
