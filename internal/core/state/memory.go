package state

// Every replica holds the sessions in memory, and stores them, with their interests, claims and
// remembered results. This file weighs those for each principal and for the cell, both ways.
// TestWeightsCoverWhatIsStored and TestWeightsCoverWhatIsHeld compare the weights with the real bytes.
//
// The weights decide nothing at apply. The master alone consults them, before it
// proposes what would add to them (master/memory.go). So they need not be the same
// at every replica, and to change them needs no new cell version.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Weight is the most that something takes in a replica's store, and about what it takes in its memory.
type Weight = Footprint

var (
	// A session is in memory with what the master knows of its leases, and is stored with its principal's name.
	// It also pays for one lane from the start, since it is never refused that.
	sessionWeight = Weight{Disk: 80, Memory: 320}
	// A lane also has its text: the path of the grant that it remembers, or the message of the error. It pays
	// for a BriefError from the start, since writes in it go on when its principal has no room, and may fail.
	laneWeight = Weight{Disk: 80, Memory: laneBytes}
	// The path is in a claim's key, and in that of its lock, which the claim may be alone in keeping.
	claimWeight        = Weight{Disk: 128 + 2*name.MaxPath, Memory: claimBytes}
	cancellationWeight = Weight{Disk: 10, Memory: 16}
)

// Bytes of memory.
const (
	laneBytes  = 208
	claimBytes = 256 + name.MaxPath
	topicBytes = 96 // and its name
	// A remembered result. A lane's first takes the place of the BriefError that it has paid for.
	resultBytes = 24 + pb.MaxSuffix

	// A session's first interests are in a small list. A long one has room to spare, and may have an index.
	// Each weighs about 18 bytes more: see withLog.
	interestBytes      = 8
	laterInterestBytes = 48
	earlyInterests     = 32
)

// LanesPerClaim is how many lanes weigh no more than one claim.
const LanesPerClaim = claimBytes / laneBytes

// Memory is the weight of what sessions hold.
type Memory struct {
	Cell      Weight // of all sessions, and of the claims that have outlived theirs
	Principal Weight // the same of one principal
}

// Memory returns the weights for a principal.
func (s *View) Memory(principal string) Memory {
	return s.Accounts.memoryOf(principal, s.Accounts.byName[principal], s.meta.reckoning())
}

// MemoryOf is Memory for a session's principal.
func (s *View) MemoryOf(sess *Session) Memory {
	return s.Accounts.memoryOf(sess.Principal(), sess.account, s.meta.reckoning())
}

// memoryOf takes the principal's account, or nil.
func (at *AccountTable) memoryOf(principal string, a *account, by reckoning) Memory {
	m := Memory{Cell: withLog(at.sessionWeight, at.logBytes, by)}
	if a == nil {
		a = &account{id: payerOf(principal)}
	}
	m.Principal = withLog(a.weight, a.logBytes, by)
	m.Principal.add(claimWeight, at.delayedClaims[a.id])
	return m
}

// payerVersion is the first cell version in which the record of a claim in its lock-delay says who pays for it.
const payerVersion = 3

// A payerID stands for a principal in such a record, which the name would make heavier. It is never zero.
// The hash is a strong one, so that nobody can choose a name whose claims are charged to another.
type payerID uint64

func payerOf(principal string) payerID {
	sum := sha256.Sum256([]byte(principal))
	return payerID(max(binary.BigEndian.Uint64(sum[:]), 1))
}

// charge adds a weight to an account, or with a sign of -1 takes it off.
func (at *AccountTable) charge(a *account, w Weight, sign int) {
	at.sessionWeight.add(w, sign)
	a.weight.add(w, sign)
}

// chargeDelayed counts a claim that begins its lock-delay, or with a sign of -1 one that ends it.
// One from before payerVersion that was read back counts for the cell alone.
func (at *AccountTable) chargeDelayed(c *Claim, sign int) {
	at.sessionWeight.add(claimWeight, sign)
	if c.payer == 0 {
		return
	}
	at.delayedClaims[c.payer] += sign
	if at.delayedClaims[c.payer] == 0 {
		delete(at.delayedClaims, c.payer)
	}
}

// chargeSession brings up to date the charge for a session, but for its interests. A claim
// that is withdrawn by another's doing stays charged until the session's next change.
func (at *AccountTable) chargeSession(sess *Session) {
	w := SessionWeight(sess.Principal())
	w.add(laneWeight, max(len(sess.lanes)-1, 0))
	w.add(Weight{1, 1}, int(sess.text))
	w.add(claimWeight, sess.claims.len())
	w.add(cancellationWeight, len(sess.cancelled))
	at.charge(sess.account, sess.charged, -1)
	at.charge(sess.account, w, +1)
	sess.charged = w
}

// countText adds a lane's text to its session's, or with a sign of -1 takes it off. Call chargeSession afterwards.
func (sess *Session) countText(lane *pb.Reply, sign int) {
	if isUnused(lane) {
		return
	}
	bytes := sign * (max(len(lane.Error.GetMessage())-len(BriefError), 0) + len(lane.Grant.GetPath()) + zkReplyBytes(lane.Zk))
	sess.text += int32(bytes + sign*resultBytes*max(len(lane.Results)-1, 0))
}

// chargeInterest counts an interest of a session that has so many others, or with a sign of -1 takes it off.
func (at *AccountTable) chargeInterest(a *account, others, nameLen int, number uint64, sign int) {
	w, packed := Weight{Memory: interestBytes}, packedEventBytes(number)
	if others >= earlyInterests {
		w.Memory = laterInterestBytes
	}
	if others == 0 {
		packed += tokenLen
	}
	a.interests += sign
	at.charge(a, w, sign)
	at.chargeLog(a, looseReckoning, sign*(eventBytes("")+nameLen))
	at.chargeLog(a, compactReckoning, sign*packed)
}

// chargeTopic adds a topic to an account, or with a sign of -1 takes it off. However many share a name
// it is in memory once, and once in packed pages, so only the first in the topic's list pays for it.
func (at *AccountTable) chargeTopic(payer *account, of *topic, sign int) {
	at.charge(payer, Weight{Memory: topicBytes + len(of.name)}, sign)
	at.chargeLog(payer, compactReckoning, sign*packedNameBytes(of.name)) // mutant:B1-chargeTopic
}

func (at *AccountTable) chargeLog(a *account, by reckoning, bytes int) {
	at.logBytes[by] += bytes
	a.logBytes[by] += bytes
}

// withLog returns a weight with that of the interest log added. A load has all of the log in memory, with its
// events decoded. It may use the memory of the budgets that are then idle, so only a part of that is weighed.
func withLog(w Weight, logBytes [reckonings]int, by reckoning) Weight {
	w.Disk += interestLogGrowth * logBytes[by]
	w.Memory += 2 * logBytes[compactReckoning]
	return w
}

// SessionWeight returns the weight of a new session.
func SessionWeight(principal string) Weight {
	w := Weight{Disk: len(principal)}
	w.add(sessionWeight, 1)
	w.add(laneWeight, 1)
	return w
}

// WithLanes returns the weights as they would be if a session of the principal had at least so many lanes.
func (m Memory) WithLanes(sess *Session, lanes int) Memory {
	added := max(lanes-max(sess.Lanes(), 1), 0)
	m.Cell.add(laneWeight, added)
	m.Principal.add(laneWeight, added)
	return m
}

// InterestGrowth returns about the most that an interest weighs on disk. That is more than in memory.
func InterestGrowth(of string) int { return interestLogGrowth * eventBytes(of) }

// ChangeGrowth returns about the most that a change can add to either weight, if its session gains so many lanes by it.
func ChangeGrowth(command *pb.Command, newLanes int) int {
	const wording = 256 // of an error, beside its path
	c := command.Change
	path := max(len(c.Acquire.GetPath()), len(command.Refusal.GetMessage()))
	for _, op := range c.Txn.GetOps() {
		path = max(path, len(op.Path), len(op.IfHeld.GetPath()))
	}
	growth := newLanes*laneBytes + wording + path + resultBytes*c.Txn.CountResults() + ZKResultBytes(c.Zk)
	if c.Acquire != nil {
		growth += claimWeight.Disk
	}
	return growth
}

// isSparse reports whether a list or a map that has room for so many should give some back. Only
// what is in it is weighed, so a client could otherwise hold memory by adding and then removing.
func isSparse(length, room int) bool { return room > 2*length+8 }

// shrink returns a list that has little room to spare. It keeps some, so that it is seldom copied.
func shrink[T any](list []T) []T {
	if !isSparse(len(list), cap(list)) {
		return list
	}
	return append(slices.Grow([]T(nil), len(list)+len(list)/4), list...)
}

// shrinkMap returns a copy that has no room to spare, which maps.Clone does not.
func shrinkMap[K comparable, V any](m map[K]V) map[K]V {
	small := make(map[K]V, len(m))
	for k, v := range m {
		small[k] = v
	}
	return small
}
