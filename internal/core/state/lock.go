package state

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// MaxClaims is how many locks one session may hold or wait for.
const MaxClaims = 1 << 14

// A LockTable has the locks, their holders and their waiters. Each claim is in its lock's
// queues and, until its session expires, in that session's claims. The methods that grant,
// delay or withdraw claims list them in an Outcome, for the master to answer.
type LockTable struct {
	changes  *changeSet
	meta     *cellMeta
	tree     *tree
	access   *AccessControl
	accounts *AccountTable
	sessions *SessionTable
	events   *eventLog

	byPath         map[string]*lock // the locks that have claims
	idle           int              // how many others there are, each with the node at its path: see idlelock.go
	active         roster[string]   // the keys of byPath
	claims         claimIndex
	sum            uint64 // of the checksums of the locks and their claims
	promotionsLeft int    // of StepLimits.Promotions, in the entry that is being applied
}

func newLockTable(changes *changeSet, meta *cellMeta, tree *tree, access *AccessControl, accounts *AccountTable, sessions *SessionTable) LockTable {
	return LockTable{
		changes: changes, meta: meta, tree: tree, access: access, accounts: accounts, sessions: sessions,
		byPath: map[string]*lock{},
		active: newRoster[string](),
		claims: newClaimIndex(),
	}
}

// beginEntry gives an entry its allowance of promotions.
func (lt *LockTable) beginEntry() { lt.promotionsLeft = lt.meta.stepLimit(lt.meta.steps.Promotions) }

// A lock belongs to a path, not to the node there: deleting the node takes
// the lock from nobody (P6), and so cannot let a second holder in (P2).
type lock struct {
	path       string
	generation uint64     // the grant that last took it from free to held
	holders    claimQueue // one exclusive, or any number shared; in order of grant
	waiters    claimQueue // all arrived after the holders; the first conflicts with them, unless the lock is grantable
	split      bool       // each claim has a record of its own: see lockrecords.go
	joinsNode  bool       // while it has no claims, it is saved in its node's record: likewise
	seal       seal
}

// compatible reports whether a claim could hold the lock beside its present holders (P2).
func (l *lock) compatible(c *Claim) bool {
	return l.holders.len == 0 || c.shared && l.holders.first.shared
}

// nextPosition returns a position after those of all its claims, or 0 if they have none.
func (l *lock) nextPosition() uint64 {
	if !l.split {
		return 0
	}
	if last := cmp.Or(l.waiters.last, l.holders.last); last != nil {
		return last.position + 1
	}
	return 1
}

// A Claim is one Acquire that is waiting, or has been granted.
type Claim struct {
	Token, ID uint64 // its session, and the request that made it
	Delay     time.Duration
	// Delayed says that the holder has expired. The claim is no longer valid,
	// but keeps others out until the master ends its lock-delay.
	Delayed bool

	shared     bool
	savesPayer bool    // its lock-delay began at payerVersion or later
	payer      payerID // only in the lock-delay; zero if that began before a restart, unless it was saved
	path       string
	session    uint64 // the public ID, which outlives the session
	number     uint64 // 0 while it waits
	tag        uint64
	sum        uint64 // its checksum, as of markClaim

	position   uint64 // in a split lock, it rises in order of arrival
	prev, next *Claim // in the lock's holders or waiters
}

// Granted reports whether the claim has left the queue.
func (c *Claim) Granted() bool { return c.number != 0 }

// Sequencer returns the proof of the grant, or nil while the claim waits.
func (c *Claim) Sequencer() *pb.Sequencer {
	if !c.Granted() {
		return nil
	}
	return &pb.Sequencer{Path: c.path, Shared: c.shared, Number: c.number, Tag: c.tag}
}

// Claim returns the session's claim of that ID, or nil.
func (sess *Session) Claim(id uint64) *Claim { return sess.claims.get(id) }

// Awaited is Session.Claim, for an answer that rests on it.
func (lt *LockTable) Awaited(sess *Session, id uint64) *Claim {
	c := sess.Claim(id)
	if c != nil {
		lt.verifyClaim(c)
	}
	if (c != nil) != lt.claims.ofSessions.has([2]uint64{sess.Token, id}) || c != nil && c.ID != id {
		lt.meta.corruption.report("the claims of session %d are altered", sess.ID)
	}
	return c
}

// admits reports whether a claim that is first in line may be granted now.
func (lt *LockTable) admits(l *lock, c *Claim) bool { return !lt.meta.locksBlocked && l.compatible(c) }

// acquire makes a claim. If it was to create its file, that has been done, and stays done even if
// the claim is refused. So a master logs no such claim unless it is sure to be taken: see RefuseClaim.
func (lt *LockTable) acquire(sess *Session, id uint64, a *pb.Acquire, byNode *pb.Error) (*pb.Sequencer, *pb.Error) {
	if err := sess.permitClaim(id, a, byNode); err != nil {
		return nil, err
	}
	return lt.claim(sess, id, a)
}

// permitNode refuses a claim for what is at its path. If the node is about
// to be created it need not exist: the right to create it is the right to write it.
func (dr *Drafter) permitNode(sess *Session, a *pb.Acquire, creating bool) *pb.Error {
	s := dr.state
	if root := s.tree.nodes.stages.rootOf(a.Path); root != "" && a.Create {
		return errStaged(root)
	}
	var n *node
	if !s.tree.isStaged(a.Path) {
		n = dr.find(a.Path, new(node))
	}
	if n != nil {
		if err := s.Access.permit(sess, toWrite, a.Path, n); err != nil { // mutant:A1-permitClaim
			return err
		}
	}
	if err := checkInstance(a.Path, n, a.GetIfInstance()); err != nil {
		return err
	}
	if n == nil && !creating {
		return notFound(a.Path)
	}
	return nil
}

// permitClaim refuses a claim that the session may not make, whoever has the lock. It takes what permitNode has said.
func (sess *Session) permitClaim(id uint64, a *pb.Acquire, byNode *pb.Error) *pb.Error {
	switch {
	case sess.Evicted: // mutant:L4-permitClaim
		return ErrEvicted
	case byNode != nil:
		return byNode
	case sess.Claim(id) != nil:
		return pb.Errorf(pb.Code_INVALID, "request %d has already made a claim in another lane", id)
	case !sess.HasRoomForClaims(1):
		return pb.Errorf(pb.Code_LIMIT, "%s: a session may hold or wait for %d locks at most", a.Path, MaxClaims)
	}
	return nil
}

// HasRoomForClaims reports whether the session may make so many more.
func (sess *Session) HasRoomForClaims(n int) bool { return sess.claims.len()+n <= MaxClaims }

// refuse returns the error that acquire would, once the node exists. It changes nothing.
func (lt *LockTable) refuse(sess *Session, id uint64, a *pb.Acquire, byNode *pb.Error) *pb.Error {
	if err := sess.permitClaim(id, a, byNode); err != nil {
		return err
	}
	l := cmp.Or(lt.find(a.Path), &lock{})
	if a.Wait || lt.grantsAtOnce(l, &Claim{shared: a.Shared}) {
		return nil
	}
	return lt.busy(a.Path)
}

func (lt *LockTable) grantsAtOnce(l *lock, c *Claim) bool {
	return l.waiters.len == 0 && lt.admits(l, c)
}

// busy is the error for a claim that cannot be granted at once, and will not wait.
func (lt *LockTable) busy(path string) *pb.Error {
	if lt.meta.locksBlocked {
		return pb.Errorf(pb.Code_BUSY, "%s may still be held in the cell that this one was restored from; 'bastion status' says how long to wait", path)
	}
	return pb.Errorf(pb.Code_BUSY, "%s is locked", path)
}

// claim grants a lock to a session that may have it, or queues the session for it.
func (lt *LockTable) claim(sess *Session, id uint64, a *pb.Acquire) (*pb.Sequencer, *pb.Error) {
	l := lt.activate(a.Path)
	if l == nil {
		l = &lock{path: a.Path}
		lt.addActive(l)
	}
	lt.markLock(l)
	c := &Claim{Token: sess.Token, ID: id, Delay: time.Duration(a.LockDelay), path: l.path, session: sess.ID, shared: a.Shared, position: l.nextPosition()}
	switch {
	case lt.grantsAtOnce(l, c):
		lt.grant(l, c)
	case a.Wait:
		l.waiters.push(c)
		lt.markClaim(l, c)
		lt.claims.updateGrantable(l)
	default:
		lt.prune(a.Path)
		return nil, lt.busy(a.Path)
	}
	lt.claims.addToSession(sess, c)
	return c.Sequencer(), nil
}

func (lt *LockTable) grant(l *lock, c *Claim) {
	c.number = lt.meta.nextRevision() // P3
	c.tag = digest(c.Token, c.number)
	if l.holders.len == 0 {
		lt.setGeneration(l, c.number)
	}
	l.holders.push(c)
	lt.claims.addGrant(c)
	lt.events.noteClaim(pb.HistoryEvent_ACQUIRE, c)
	lt.markClaim(l, c)
}

func (lt *LockTable) setGeneration(l *lock, generation uint64) {
	sum := lockSum(l.path, generation)
	lt.sum += sum - lockSum(l.path, l.generation)
	l.generation = generation
	l.seal = sealOf(sum)
}

func (lt *LockTable) release(sess *Session, command *pb.Command, out *Outcome) {
	change := command.Change
	switch c := sess.Claim(change.Release); {
	case c != nil:
		lt.claims.removeFromSession(sess, c)
		lt.withdraw(c, out)
	case change.Cancel && command.NoNewLane:
		sess.bar.cancel(change.Release)
	case change.Cancel:
		sess.cancelled.add(change.Release)
	}
	lt.sessions.reseal(sess)
}

// withdraw takes a claim off its lock, and grants those that were behind it.
func (lt *LockTable) withdraw(c *Claim, out *Outcome) {
	lt.verifyClaim(c)
	lt.events.noteClaim(pb.HistoryEvent_RELEASE, c)
	l := lt.byPath[c.path]
	lt.markLock(l)
	if c.Granted() {
		l.holders.remove(c)
		lt.claims.removeGrant(c)
	} else {
		l.waiters.remove(c)
	}
	lt.markClaimGone(l, c)
	c.Delayed = false
	out.Claims = append(out.Claims, c)
	lt.promote(c.path, out)
}

// promote grants a lock, if there is one, to the waiters at the head of its queue.
//
// It always deals with the first, so that no other lock's long queue can slow an ordinary
// change of holder. The rest count against the entry's limit. If that stops it the
// lock stays grantable, and the master proposes commands that go on.
func (lt *LockTable) promote(path string, out *Outcome) {
	l := lt.activate(path)
	if l == nil {
		return
	}
	lt.markLock(l)
	for first := true; l.waiters.len > 0 && lt.admits(l, l.waiters.first) && (first || lt.promotionsLeft > 0); first = false {
		if !first {
			lt.promotionsLeft--
		}
		c := l.waiters.first
		lt.verifyClaim(c)
		l.waiters.remove(c)
		if sess := lt.sessions.get(c.Token); lt.mayBeGranted(sess, path) {
			lt.grant(l, c)
		} else {
			lt.claims.removeFromSession(sess, c)
			lt.markClaimGone(l, c)
		}
		out.Claims = append(out.Claims, c)
	}
	lt.claims.updateGrantable(l)
	lt.prune(path)
}

// promoteAfterUnblock grants the locks whose waiters were kept back only because the cell had been restored.
// From cell version 2 it leaves them to Promote commands, since they may be many.
func (lt *LockTable) promoteAfterUnblock(out *Outcome) {
	if lt.meta.boundsWork() {
		return
	}
	for _, path := range slices.Sorted(maps.Keys(lt.byPath)) {
		lt.promote(path, out)
	}
}

// mayBeGranted is false of a waiter that must be turned away when its turn comes:
// its session is on its way out (L4), or has lost the right to write (A3).
func (lt *LockTable) mayBeGranted(sess *Session, path string) bool {
	if lt.meta.boundsWork() && (sess.Evicted || sess.Ending()) { // mutant:L4-mayBeGranted
		return false
	}
	return lt.access.permitLock(sess, toWrite, path) == nil // mutant:A3-mayBeGranted
}

// NextGrantable returns the first path after the given one whose lock a Promote command would grant, or "".
func (lt *LockTable) NextGrantable(after string) (path string) {
	if lt.meta.locksBlocked {
		return ""
	}
	lt.claims.grantable.AscendGreaterOrEqual(after, func(found string) bool {
		if found != after {
			path = found
		}
		return path == ""
	})
	return path
}

func (lt *LockTable) delay(c *Claim, payer *account, out *Outcome) {
	lt.verifyClaim(c)
	lt.events.noteClaim(pb.HistoryEvent_EXPIRE, c)
	l := lt.byPath[c.path]
	lt.markLock(l)
	c.Delayed = true
	c.payer, c.savesPayer = payer.id, lt.meta.version >= payerVersion
	lt.accounts.chargeDelayed(c, +1)
	lt.claims.delayed.ReplaceOrInsert(c)
	lt.markClaim(l, c)
	out.Claims = append(out.Claims, c)
}

func (lt *LockTable) endDelay(seq *pb.Sequencer, out *Outcome) {
	if c := lt.holder(seq); c != nil && c.Delayed {
		lt.claims.delayed.Delete(c)
		lt.accounts.chargeDelayed(c, -1)
		lt.withdraw(c, out)
	}
}

// Delayed yields the claims that are in their lock-delay, in order of grant, from that of the given number on.
func (lt *LockTable) Delayed(from uint64) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) { lt.claims.delayed.AscendGreaterOrEqual(&Claim{number: from}, yield) }
}

// holder returns the granted claim that a sequencer stands for, or nil.
func (lt *LockTable) holder(seq *pb.Sequencer) *Claim {
	c := lt.claims.granted[seq.Number]
	if c != nil {
		lt.verifyClaim(c)
	}
	if (c != nil) != lt.claims.grants.has(seq.Number) { // mutant:S5-grant-absent
		lt.meta.corruption.report("grant %d is missing, or has come back", seq.Number)
	}
	if c == nil || c.path != seq.Path || c.tag != seq.Tag || c.shared != seq.Shared {
		return nil
	}
	return c
}

// Check rejects a sequencer whose grant no longer stands (P3). None stands once its session has begun to end.
func (lt *LockTable) Check(seq *pb.Sequencer) *pb.Error {
	if c := lt.holder(seq); c == nil || c.Delayed || lt.sessions.get(c.Token).Ending() { // mutant:L4-Check
		return pb.Errorf(pb.Code_STALE, "sequencer %d for %s is stale", seq.Number, seq.Path)
	}
	return nil
}
