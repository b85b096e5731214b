package fleet

import "github.com/tallowmere/bastion/internal/pb"

// revalidate returns the call that asks after what a lapse has voided, as the real client's does (C8).
// It returns nil if there is nothing to ask, or such a call is in flight.
func (s *simulatedProxy) revalidate(sess *session) *pb.Request {
	sess.voided &^= sess.stale // which will be read anyway
	due := sess.voided &^ sess.reading
	if due == 0 || sess.revalidating != 0 {
		return nil
	}
	batch := &pb.Revalidate{}
	for i, name := range sess.interests {
		if due&(1<<i) != 0 {
			batch.Entries = append(batch.Entries, &pb.Revalidate_Entry{Name: s.names[name], Version: sess.versions[i], Interest: 1})
		}
	}
	s.sessionStats.revalidations += len(batch.Entries)
	sess.voided &^= due
	sess.revalidating = due
	sess.lastRead++
	sess.revalidation = uint64(sess.lastRead) * interests
	return &pb.Request{Id: sess.revalidation, Revalidate: batch}
}

// revalidated leaves stale whatever the master has not called good.
func (sess *session) revalidated(good []bool) {
	asked := 0
	for i := range interests {
		if bit := uint16(1) << i; sess.revalidating&bit != 0 {
			if asked >= len(good) || !good[asked] {
				sess.stale |= bit
			}
			asked++
		}
	}
	sess.revalidating = 0
}
