package replica

import (
	"io"
	"sync"
)

// storeStreams holds the connections on which the store is being sent, as a snapshot or a backup.
// Each keeps the files that the store had when it began. It is safe for concurrent use.
type storeStreams struct{ conns sync.Map }

// add holds a connection until the function that it returns is called.
func (s *storeStreams) add(conn io.Closer) (remove func()) {
	s.conns.Store(conn, conn)
	return func() { s.conns.Delete(conn) }
}

// end closes the connections, without waiting, and returns how many there were.
func (s *storeStreams) end() (count int) {
	s.conns.Range(func(key, conn any) bool {
		s.conns.Delete(key)
		go conn.(io.Closer).Close() // TLS may wait to say goodbye
		count++
		return true
	})
	return count
}

// unpinStore ends the streams if they keep the store from saving, and that stops writes or is about to.
// Otherwise one slow reader would hold up the whole cell (P10). A follower seldom loses by it: as a rule, more
// has been written by now than the log keeps for one that is catching up, so it would need another snapshot anyway.
func (r *Replica) unpinStore() {
	disk := r.watch.latest.Load()
	if disk != nil && disk.Room.Pinned && r.node.NeedsRoom() && r.streams.end() > 0 {
		r.cfg.Logger.Warn("ending the snapshots and backups that are being sent: the disk needs the room that they keep; " + seeRunbook)
	}
}
