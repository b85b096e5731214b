// Package history keeps a replica's record of what has happened in its cell, and answers questions about it.
// docs/history.md says what it promises, and journal/history-and-undo.md why it is built so.
//
// Every replica applies the same log, and so notes the same events at the same positions. They come here with each
// Save, and are appended to files that are synced lazily, since the log can replay their tail. Nothing in the cell waits
// for this package. Whatever it loses, to a snapshot, a crash or a slow disk, is a hole between two files.
//
//	queue.go     takes each Save, and record.go appends its events
//	contents.go  reads the old contents that only the store still has
//	copy.go      fills holes from the other replicas, and mend.go takes back what only this one has trimmed
//	search.go    remembers what each peer has said of each hole, and so which members may be removed
//	keep.go      holds the files to their age and size, erases what is purged, and merges small files
//	usage.go     finds the subtrees that are over their share, and trims.go and fit.go say what they have lost
//	serve.go     takes calls, and has administrators' acts logged, which acts.go keeps until then
//	purge.go     waits for every replica to erase
//	query.go     makes a page of events, since.go finds where a time begins, and rights.go says who may see each
//
// A hole that no replica can fill is shown as a gap. No contents are given from before one, since it may hide a purge.
package history
