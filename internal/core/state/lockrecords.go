package state

// In cell version 1 a lock's record holds all of its claims, so each save of it
// takes time for each claim, and enough claims make it too large to save.
//
// From version 2 each claim has a record of its own, whose key is the lock's key,
// a zero byte and the claim's position. A lock is granted in order of arrival, so in
// key order come the lock, its holders, and then its waiters. A lock that had claims
// when the version was raised keeps its old record until it next changes.
//
// A lock's record outlasts its claims, and has the path in its key. Claims pay for it while
// there are any, and then the node's footprint must. That has room only for a short path. So from
// version 3, a lock that has a long path and no claims is saved in its node's record. Here
// too, one that is older than that version keeps its own record until it next changes, or from version 4 until an audit passes it.

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	positionSeparator = "\x00" // is in no path
	positionLen       = 8
)

// These decide which records are saved, so they are fixed for each cell version.
const (
	lockInNodeVersion    = 3
	lockMigrationVersion = 4
	longLockPath         = 128 // a node's overhead covers the record of a lock whose path is no longer
)

var errNoLock = fmt.Errorf("%w: it is a claim on no lock", ErrCorrupt)

type claimKey struct {
	path     string
	position uint64
}

func (k claimKey) String() string {
	return string(binary.BigEndian.AppendUint64([]byte(lockKey(k.path)+positionSeparator), k.position))
}

// markLock notes that a lock's record must be saved. Call it before any change to the lock or its claims.
func (lt *LockTable) markLock(l *lock) {
	lt.changes.mark(lockKey(l.path))
	if len(l.path) > longLockPath && lt.meta.version >= lockInNodeVersion {
		l.joinsNode = true
		lt.changes.markPath(lt.tree, l.path)
	}
	if l.split || !lt.meta.boundsWork() {
		return
	}
	l.split = true
	for i, c := range slices.Concat(l.holders.head(l.holders.len), l.waiters.head(l.waiters.len)) {
		c.position = uint64(i + 1)
		lt.markClaim(l, c)
	}
}

// migrateRecord moves an idle lock into its node's record, if it belongs there and is older than that rule.
// Audits call it, since they go round the whole tree in bounded steps, and at the same entries on every replica.
func (lt *LockTable) migrateRecord(path string) {
	if len(path) <= longLockPath || lt.meta.version < lockMigrationVersion {
		return
	}
	if idle := lt.tree.nodes.idleLock(path); idle.exists && !idle.joinsNode {
		lt.markLock(lt.activate(path))
		lt.prune(path)
	}
}

// markClaim notes a claim's record as it is now, so that TakeChanges has nothing to do for it.
func (lt *LockTable) markClaim(l *lock, c *Claim) {
	lt.reseal(c)
	if l.split {
		lt.claims.noteChanged(c)
	}
}

// A changedClaim stands for a claim's own record.
type changedClaim struct {
	claim  Claim // a copy, out of its queue
	isGone bool
}

func (x *claimIndex) noteChanged(c *Claim) {
	changed := changedClaim{claim: *c}
	changed.claim.prev, changed.claim.next = nil, nil
	x.changed = append(x.changed, changed)
}

func (lt *LockTable) markClaimGone(l *lock, c *Claim) {
	lt.sum -= c.sum
	c.sum = 0
	if l.split {
		lt.claims.changed = append(lt.claims.changed, changedClaim{Claim{path: l.path, position: c.position}, true})
	}
}

func (lt *LockTable) reseal(c *Claim) {
	lt.sum -= c.sum
	c.sum = c.computeSum()
	lt.sum += c.sum
}

// changedClaims turns what markClaim and markClaimGone noted into records.
func changedClaims(changed []changedClaim) []changedRecord {
	records := make([]changedRecord, len(changed))
	for i := range changed {
		c := &changed[i].claim
		records[i].key = claimKey{c.path, c.position}.String()
		if !changed[i].isGone {
			records[i].value = c.record()
		}
	}
	return records
}

// isInNode reports whether a lock, which may be nil, is saved in its node's record and has none of its own.
func (l *lock) isInNode() bool { return l != nil && l.joinsNode && l.holders.len+l.waiters.len == 0 }

// recordInNode returns what a node's record has of its lock, which is usually nil.
func (lt *LockTable) recordInNode(path string) *pb.LockRecord {
	if len(path) <= longLockPath {
		return nil
	}
	if l := lt.find(path); l.isInNode() {
		return l.record()
	}
	return nil
}

// restoreFromNode takes what recordInNode returned.
func (lt *LockTable) restoreFromNode(path string, r *pb.LockRecord) {
	lt.tree.nodes.setIdleLock(path, lt.countInNode(path, r))
}

// countInNode is restoreFromNode for a caller that will itself put the result in the node's item.
func (lt *LockTable) countInNode(path string, r *pb.LockRecord) idleLock {
	if r == nil {
		return idleLock{}
	}
	l := &lock{path: path, joinsNode: true}
	lt.setGeneration(l, r.Generation)
	lt.idle++
	return l.idle()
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
	r := &pb.ClaimRecord{
		Token: c.Token, Session: c.session, Id: c.ID, Shared: c.shared,
		Delay: int64(c.Delay), Number: c.number, Tag: c.tag, Delayed: c.Delayed,
	}
	if c.savesPayer {
		r.Payer = uint64(c.payer)
	}
	return r
}

// restore takes the record of a lock or of a claim, given the rest of its key.
func (lt *LockTable) restore(rest string, value []byte) error {
	path, position, isClaim := strings.Cut(rest, positionSeparator)
	if isClaim {
		return lt.restoreClaimRecord(path, position, value)
	}
	var r pb.LockRecord
	if err := decode(&r, value); err != nil {
		return err
	}
	l := lt.activate(path)
	if l == nil {
		l = &lock{path: path}
		lt.addActive(l)
	}
	l.joinsNode = false // this record overrules the node's
	lt.setGeneration(l, r.Generation)
	for _, claim := range slices.Concat(r.Holders, r.Waiters) {
		if err := lt.restoreClaim(l, 0, claim); err != nil {
			return err
		}
	}
	if lt.tree.has(path) { // or else the records of its claims follow
		lt.prune(path)
	}
	return nil
}

func (lt *LockTable) restoreClaimRecord(path, position string, value []byte) error {
	if len(position) != positionLen {
		return errKey
	}
	var r pb.ClaimRecord
	if err := decode(&r, value); err != nil {
		return err
	}
	l := lt.activate(path)
	if l == nil {
		return errNoLock
	}
	l.split = true
	return lt.restoreClaim(l, binary.BigEndian.Uint64([]byte(position)), &r)
}

func claimOf(path string, position uint64, r *pb.ClaimRecord) *Claim {
	return &Claim{
		Token: r.Token, ID: r.Id, Delay: time.Duration(r.Delay), Delayed: r.Delayed, payer: payerID(r.Payer), savesPayer: r.Payer != 0,
		path: path, session: r.Session, shared: r.Shared, number: r.Number, tag: r.Tag, position: position,
	}
}

func (lt *LockTable) restoreClaim(l *lock, position uint64, r *pb.ClaimRecord) error {
	c := claimOf(l.path, position, r)
	lt.reseal(c)
	if c.Granted() {
		l.holders.push(c)
		lt.claims.addGrant(c)
	} else {
		l.waiters.push(c)
	}
	lt.claims.updateGrantable(l)
	switch sess := lt.sessions.get(c.Token); {
	case c.Delayed:
		lt.claims.delayed.ReplaceOrInsert(c)
		lt.accounts.chargeDelayed(c, +1)
	case sess == nil:
		return errOrphan
	default:
		lt.claims.addToSession(sess, c)
		lt.accounts.chargeSession(sess)
	}
	return nil
}

// takeChangedClaims returns what markClaim and markClaimGone have noted since it was last called.
func (lt *LockTable) takeChangedClaims() []changedClaim {
	changed := lt.claims.changed
	lt.claims.changed = make([]changedClaim, 0, min(len(changed), maxKeptRoom))
	return changed
}
