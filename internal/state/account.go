package state

import "github.com/tallowmere/bastion/internal/pb"

// An account is what the principals of one name have in the cell. It follows
// from the rest of the state, and so has no record.
type account struct {
	name      string
	sessions  []*Session // in no order
	interests int        // of all those
	holdings
	footprints footprints // of the same nodes

	memory, unreadable int // see Memory
}

// holdings count the nodes that a principal was the last to write.
type holdings struct{ files, bytes int }

func (h *holdings) count(n *node, sign int) {
	h.files += sign
	h.bytes += sign * n.size()
}

// Principal returns the name of whoever opened the session.
func (sess *Session) Principal() string { return sess.account.name }

// Admin reports whether an administrator opened the session.
func (sess *Session) Admin() bool { return sess.role == pb.Principal_ADMIN }

// account returns the account of a name, and starts one if there is none.
func (s *State) account(name string) *account {
	a := s.accounts[name]
	if a == nil {
		a = &account{name: name}
		s.accounts[name] = a
	}
	return a
}

// pruneAccount forgets an account that has nothing in it.
func (s *State) pruneAccount(a *account) {
	if len(a.sessions) == 0 && a.files == 0 {
		delete(s.accounts, a.name)
	}
}

// recharge moves the cost of a path from its old node's writer to its new one's. Either node may be nil.
func (s *State) recharge(old, n *node) {
	if n != nil {
		n.writer.count(n, +1)
	}
	if old != nil {
		old.writer.count(old, -1)
		s.pruneAccount(old.writer)
	}
}

// unnamed opened the sessions in a store from before there were principals,
// when anybody could do anything.
var unnamed = &pb.Principal{Role: pb.Principal_ADMIN}

func (s *State) enrol(sess *Session, p *pb.Principal) {
	if p == nil {
		p = unnamed
	}
	a := s.account(p.Name)
	sess.account, sess.role, sess.inAccount = a, p.Role, int32(len(a.sessions))
	a.sessions = append(a.sessions, sess)
	for _, r := range sess.lanes { // of a session that is being restored
		sess.messages += messageBytes(r)
	}
	s.sessions.reweigh(sess)
}

func (s *State) disenrol(sess *Session) {
	a := sess.account
	s.sessions.charge(a, -int(sess.weight))
	last := len(a.sessions) - 1
	moved := a.sessions[last]
	a.sessions[sess.inAccount], moved.inAccount = moved, sess.inAccount
	a.sessions[last], a.sessions = nil, a.sessions[:last]
	s.pruneAccount(a)
}
