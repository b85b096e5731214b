package state

import (
	"github.com/tallowmere/bastion/internal/pb"
)

// An AccountTable knows what each principal uses, and what it may use. The other parts
// charge it as nodes, sessions and interests come and go. Only the quotas are saved.
type AccountTable struct {
	corruption *corruption
	changes    *changeSet

	byName map[string]*account  // each has a session or a node
	bySlot slotTable[*account]  // the same, for nodes to refer to
	quotas map[string]*pb.Quota // by principal; that of pb.Everyone is the default

	quotaSums map[string]uint64 // their checksums, under keys that share no memory with theirs
	sum       uint64            // of those

	// The sums over all accounts:
	footprints    [reckonings]footprints
	sessionWeight Weight // with the claims that are in their lock-delay
	logBytes      [reckonings]int

	// delayedClaims counts the claims in their lock-delay by principal. It keeps no account alive, because
	// audits count the accounts, and a claim's record does not have its principal's name.
	delayedClaims map[payerID]int
}

func newAccountTable(found *corruption, changes *changeSet) AccountTable {
	return AccountTable{
		corruption: found, changes: changes,
		byName: map[string]*account{}, quotas: map[string]*pb.Quota{}, quotaSums: map[string]uint64{}, delayedClaims: map[payerID]int{},
	}
}

// An account is what the principals of one name have in the cell. It follows
// from the rest of the state, and so has no record.
type account struct {
	name      string
	id        payerID
	slot      uint32
	sessions  []*Session // in no order
	interests int        // of all those
	authored  int        // the nodes that it last wrote, but is not charged for
	fileUsage
	footprints [reckonings]footprints // of the same nodes

	// See Memory.
	weight   Weight
	logBytes [reckonings]int // that a compaction of the interest log would write for it; not in weight
}

// fileUsage counts the nodes that a principal was the last to write.
type fileUsage struct{ files, bytes int }

func (u *fileUsage) count(n *node, sign int) {
	u.files += sign
	u.bytes += sign * n.size()
}

// Principal returns the name of whoever opened the session.
func (sess *Session) Principal() string { return sess.account.name }

// Admin reports whether an administrator opened the session.
func (sess *Session) Admin() bool { return sess.role == pb.Principal_ADMIN }

// account returns the account of a principal, and starts one if there is none.
func (at *AccountTable) account(principal string) *account {
	a := at.byName[principal]
	if a == nil {
		a = &account{name: principal, id: payerOf(principal)}
		a.slot = at.bySlot.add(a)
		at.byName[principal] = a
	}
	return a
}

// prune forgets an account that has nothing in it.
func (at *AccountTable) prune(a *account) {
	if len(a.sessions) == 0 && a.files == 0 && a.authored == 0 {
		delete(at.byName, a.name)
		at.bySlot.remove(a.slot)
		a.slot = 0
	}
}

// chargeEdit moves the cost of a path from its old node's writer to its new one's.
func (at *AccountTable) chargeEdit(e *sealedEdit) {
	if e.next != nil {
		at.countNode(e.next, e.nextFootprints, +1)
	}
	if old := e.oldNode(); old != nil {
		at.countNode(old, e.oldFootprints, -1)
		at.prune(old.writer)
		if old.author != nil {
			at.prune(old.author)
		}
	}
}

// countNode adds a node to its writer's account and the cell's footprints, or with a sign of -1 takes it away.
func (at *AccountTable) countNode(n *node, f [reckonings]Footprint, sign int) {
	n.writer.count(n, sign)
	if n.author != nil {
		n.author.authored += sign
	}
	for by := range reckonings {
		at.countFootprint(n.writer, by, n.class(), f[by], sign)
	}
}

func (at *AccountTable) countFootprint(a *account, by reckoning, class nodeClass, f Footprint, sign int) {
	at.footprints[by][class].add(f, sign)
	a.footprints[by][class].add(f, sign)
}

// adoptFiles adds the nodes that another table has counted for a principal, and returns this one's account.
func (at *AccountTable) adoptFiles(other *account) *account {
	a := at.account(other.name)
	a.files += other.files
	a.bytes += other.bytes
	a.authored += other.authored
	for by := range reckonings {
		for class := range nodeClasses {
			at.countFootprint(a, by, class, other.footprints[by][class], +1)
		}
	}
	return a
}

// legacyPrincipal opened the sessions in a store from before there were principals,
// when anybody could do anything.
var legacyPrincipal = &pb.Principal{Role: pb.Principal_ADMIN}

func (at *AccountTable) addSession(sess *Session, p *pb.Principal) {
	if p == nil {
		p = legacyPrincipal
	}
	a := at.account(p.Name)
	sess.account, sess.role, sess.accountIndex = a, p.Role, int32(len(a.sessions))
	a.sessions = append(a.sessions, sess)
	at.chargeSession(sess)
}

func (at *AccountTable) removeSession(sess *Session) {
	a := sess.account
	at.charge(a, sess.charged, -1)
	last := len(a.sessions) - 1
	moved := a.sessions[last]
	a.sessions[sess.accountIndex], moved.accountIndex = moved, sess.accountIndex
	a.sessions[last], a.sessions = nil, a.sessions[:last]
	a.sessions = shrink(a.sessions)
	at.prune(a)
}

// clearSessionCharges is for when all sessions are gone at once, without giving up their interests.
func (at *AccountTable) clearSessionCharges() {
	at.sessionWeight = Weight{}
	clear(at.delayedClaims)
	clear(at.logBytes[:])
	for _, a := range at.byName {
		a.interests, a.weight = 0, Weight{}
		clear(a.logBytes[:])
	}
}
