# A watch whose right returned as its client moved did not fire

**Found by** the random test of [the earlier fix](blind-zookeeper-watches-slept.md), which excused it.

**How it showed.** A node was hidden from its watcher and written. Its ACL changed again, and the client reconnected. The watch never fired.

**Cause.** A client gives one zxid for all its watches, and replies about other nodes had taken that past the write. Only the lost connection knew better.

**Fix.** Before such a reply the connection leaves a note with the session, through the log: a hash of each blind watch, and the zxid that it has seen (`zk/note.go`).
An attach returns the note. A watch that has fired stays in it, with the zxid that proves that the client got the event, since that may be lost with the connection.
The note is the start of lane 0's results, so it is saved, summed and charged with them, and an older proxy skips it.

| other design | why not |
|---|---|
| Fire at the hidden write | `setWatches` would tell anybody when a closed node was written. |
| Judge by the history of the node's rights | A restart loses that, and it does not show whether the client was told. |
| A Bloom filter, for more watches than the note holds | A server that did not know that form would take the client's zxid on trust, and a watch would miss its change. |
| Hold back the zxid of replies | Other watches then fire for changes that they have seen. It is done only if the cell refuses the note. |

**Tests.** Those in `zk/note_test.go`, each with a mutant. The random test has lost its excuse, uses the zxids that its client was really sent, and also reconnects unasked.

**Cost.** One more entry whenever a connection's blind watches change. The note, of up to 32 KiB, goes to the proxy with each reply to that session's writes.
