package state

// In cell version 1 a lock's record holds all of its claims, so each save of it
// takes time for each claim, and enough claims make it too large to save.
//
// From version 2 each claim has a record of its own, whose key is the lock's key,
// a zero byte and the claim's place. A lock is granted in order of arrival, so in
// key order come the lock, its holders, and then its waiters. A lock that had claims
// when the version was raised keeps its old record until it next changes.

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	placeMark = "\x00" // is in no path
	placeLen  = 8
)

var errNoLock = errors.New("it is a claim on no lock")

type claimKey struct {
	path  string
	place uint64
}

func (k claimKey) String() string {
	return string(binary.BigEndian.AppendUint64([]byte(lockKey(k.path)+placeMark), k.place))
}

// markLock notes that a lock's record must be saved. Call it before any change to the lock or its claims.
func (s *State) markLock(l *lock) {
	s.dirty[lockKey(l.path)] = struct{}{}
	if l.split || !s.bounded() {
		return
	}
	l.split = true
	for i, c := range slices.Concat(l.holders.head(l.holders.len), l.waiters.head(l.waiters.len)) {
		c.place = uint64(i + 1)
		s.markClaim(l, c)
	}
}

// markClaim notes a claim's record as it is now, so that TakeChanges has nothing to do for it.
func (s *State) markClaim(l *lock, c *Claim) {
	if l.split {
		s.claims.changed[claimKey{l.path, c.place}] = c.record()
	}
}

func (s *State) markClaimGone(l *lock, c *Claim) {
	if l.split {
		s.claims.changed[claimKey{l.path, c.place}] = nil
	}
}

// changedClaims turns what markClaim and markClaimGone noted into records.
func changedClaims(changed map[claimKey]*pb.ClaimRecord) []changedRecord {
	records := make([]changedRecord, 0, len(changed))
	for key, value := range changed {
		r := changedRecord{key: key.String()}
		if value != nil {
			r.value = value
		}
		records = append(records, r)
	}
	return records
}

func (l *lock) record() *pb.LockRecord {
	r := &pb.LockRecord{Generation: l.generation}
	if !l.split {
		r.Holders, r.Waiters = l.holders.records(), l.waiters.records()
	}
	return r
}

func (q *claimQueue) records() []*pb.ClaimRecord {
	records := make([]*pb.ClaimRecord, 0, q.len)
	for c := q.first; c != nil; c = c.next {
		records = append(records, c.record())
	}
	return records
}

func (c *Claim) record() *pb.ClaimRecord {
	return &pb.ClaimRecord{
		Token: c.Token, Session: c.session, Id: c.ID, Shared: c.shared,
		Delay: int64(c.Delay), Number: c.number, Tag: c.tag, Delayed: c.Delayed,
	}
}

// restoreLock takes the record of a lock or of a claim, given the rest of its key.
func (s *State) restoreLock(rest string, value []byte) error {
	path, place, isClaim := strings.Cut(rest, placeMark)
	if isClaim {
		return s.restoreClaimRecord(path, place, value)
	}
	var r pb.LockRecord
	if err := decode(&r, value); err != nil {
		return err
	}
	l := &lock{path: path, generation: r.Generation}
	s.locks[path] = l
	for _, claim := range slices.Concat(r.Holders, r.Waiters) {
		if err := s.restoreClaim(l, 0, claim); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) restoreClaimRecord(path, place string, value []byte) error {
	if len(place) != placeLen {
		return errKey
	}
	var r pb.ClaimRecord
	if err := decode(&r, value); err != nil {
		return err
	}
	l := s.locks[path]
	if l == nil {
		return errNoLock
	}
	l.split = true
	return s.restoreClaim(l, binary.BigEndian.Uint64([]byte(place)), &r)
}

func (s *State) restoreClaim(l *lock, place uint64, r *pb.ClaimRecord) error {
	c := &Claim{
		Token: r.Token, ID: r.Id, Delay: time.Duration(r.Delay), Delayed: r.Delayed,
		path: l.path, session: r.Session, shared: r.Shared, number: r.Number, tag: r.Tag, place: place,
	}
	if c.Granted() {
		l.holders.push(c)
		s.claims.granted[c.number] = c
	} else {
		l.waiters.push(c)
	}
	s.claims.reviewQueue(l)
	switch sess := s.Session(c.Token); {
	case c.Delayed:
		s.claims.delayed.ReplaceOrInsert(c)
	case sess == nil:
		return errOrphan
	default:
		sess.addClaim(c)
		s.sessions.reweigh(sess)
	}
	return nil
}
