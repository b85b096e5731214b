// Package storage keeps one replica's data on disk.
//
// A [Dir] is the locked data directory. It holds a [Log], raft's entries and
// hard state, and a [Store], the replicated state as ordered records. The Log
// alone makes a change durable; the Store trails it, and exists so that the Log
// can be cut short and memory need not hold every record. A [View] of the Store streams as a snapshot, which another
// replica stages beside its own Store and installs, or which is kept as a backup.
//
//	BASTION      whose directory this is, and its cell version
//	LOCK         held while a process uses the directory
//	DISPUTED     present if an audit has left the state in dispute
//	FORMER       after a restore, the old cell's addresses
//	HEARD        in a restored cell, the old cells' addresses and ids that any member has known
//	raft-log/    the Log's segments
//	STORE        names the live store-N
//	store-N/     a Pebble database: the Store, or a snapshot being staged
//	unread-N/    what was store-N, while a cell's only voter still wants contents from it
//	MARKS        from earlier releases: whether a state below cell version 4 is in doubt
//	history/     the files of package history, which this one leaves alone
//	quarantine/  a numbered copy of the contents for each time that they were found damaged
//
// A [WitnessFile] is kept apart from all this, in memory, to show that the directory has not been rolled back.
//
// A [Salvage] reads what it can from a directory that no replica is using, to make a backup.
//
// The Store must never be behind the start of the Log, so callers keep these rules:
//
//   - [Log.Compact] goes no further than [Store.Durable].
//   - [Staged.Install] comes before [Log.Reset].
//   - But for [Store.StageEmpty], the Log is first reset to index zero, and synced.
//
// The Store may be ahead of the Log after a crash, for one between an
// Install and a Reset. A caller that does not find the Store's position in the recovered
// Log resets the Log to that position.
//
// A [SpaceMeter] measures the disk, and space.go says how it is shared out. [Store.Reclaim] keeps
// the Store within its share. If the disk fills even so, writes wait: see [Dir.WaitForSpace].
//
// All I/O goes through a vfs.FS, so that tests can supply a disk that fails or
// forgets what was not synced.
package storage

import "errors"

var (
	// ErrDamaged means that data once synced is corrupt or gone. Whichever call
	// reports it, the remedy is to close the Log and Store, call
	// [Dir.Quarantine], and catch up from the other replicas.
	ErrDamaged = errors.New("data directory is damaged")

	// ErrInUse means that another process has the directory open.
	ErrInUse = errors.New("data directory is in use")

	// ErrForeign means that the directory belongs to another cell, another
	// replica or another program.
	ErrForeign = errors.New("wrong data directory")

	// ErrNewerFormat means that a later release wrote the directory or snapshot.
	ErrNewerFormat = errors.New("written by a newer release of Bastion")

	// ErrOlderFormat means that the directory was written in a format that is no longer read.
	ErrOlderFormat = errors.New("written by an older release of Bastion")

	// ErrBadSnapshot means that a snapshot stream is corrupt or cut short. It
	// says nothing against the reader's own disk.
	ErrBadSnapshot = errors.New("bad snapshot")

	// ErrClosed is returned by a Log or Store that has been closed.
	ErrClosed = errors.New("storage is closed")
)
