package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// Checking linearizability needs no search here, for the log proposes an order.
//
// The ledger takes each entry as the first replica applies it, runs it on the
// model, and keeps the history of every name. An entry is revealed when a
// replica that is in office first applies it: that instant is its place in true
// time. An answer is right if the history has it somewhere between what was
// revealed as the call began and what was revealed as it ended.
//
// The promises leave the cell some choices: a session's token, how many steps its end
// takes, and whether a command is put off, dropped or over the cap. The ledger learns
// those from a state of its own, which never crashes. All else the model decides.
type ledger struct {
	*world
	entries  []*raftpb.Entry // from firstIndex on
	digests  []uint64        // of the records after each
	revealed uint64

	model         *model
	names         []string // that clients read
	history       map[string][]period
	trees         []treeAt // in seeds with feeds
	zk            zkLedger // in seeds with ZooKeeper's clients
	results       map[request]result
	unrefused     map[sending]int          // how often a change has been sent, less the times that a full proxy has dropped it
	large         map[request]*largeChange // that have been sent, and have no result yet
	unrevealed    []modelBefore
	needRoom      map[request]bool  // the changes that full disks may refuse
	disksHaveRoom bool              // for good, and for long enough that the master must know it
	barredThrough map[uint64]uint64 // by token, the last request that the log has denied a new lane
	diskCap       int               // that the last entry carried
	endBegan      map[uint64]uint64 // by token, the term of the first step in the end of a session
	changed       uint64            // the last index that had a command
	recorded      uint64            // or that changed some record
	waiting       map[string]uint64 // by name, the term that declared a wait that no change has ended

	state   *state.State
	records store

	masterTerms []*masterTerm // in order of term
	owners      map[uint64]*client
	released    map[uint64]bool          // the terms whose masters have said that they gave up their leases
	promised    map[uint64]time.Duration // when the last lease granted to each token may end
	openedAt    map[uint64]time.Duration // by token
	ownLeases   map[uint64]time.Duration // by token, for the sessions that chose one
	ownGraces   map[uint64]time.Duration // likewise
	contacts    map[uint64]*lastContact  // by token
	handovers   handoverGaps
	opens       openHistory
	sequencers  []*pb.Sequencer // all that clients were given
}

// A period is a view, and the index from which it was true.
type period struct {
	from uint64
	view
}

const (
	firstIndex = 2 // the founding is in no log

	// The first byte of an entry's data, as internal/core/consensus writes it.
	batchTag       = 1
	checksummedTag = 4 // a batch, and then a checksum of four bytes
	admissionTag   = 3
	stampTag       = 5
)

func newLedger(w *world) *ledger {
	l := &ledger{
		world: w, model: newModel(w.settings.stepSizes()), names: w.settings.names(),
		history: map[string][]period{}, results: map[request]result{}, unrefused: map[sending]int{}, waiting: map[string]uint64{},
		state: w.settings.newState(), records: store{records: map[string][]byte{}},
		owners: map[uint64]*client{}, promised: map[uint64]time.Duration{}, released: map[uint64]bool{},
		large: map[request]*largeChange{}, needRoom: map[request]bool{}, barredThrough: map[uint64]uint64{},
		endBegan: map[uint64]uint64{}, openedAt: map[uint64]time.Duration{},
		ownLeases: map[uint64]time.Duration{}, contacts: map[uint64]*lastContact{}, ownGraces: map[uint64]time.Duration{},
		zk:        zkLedger{writes: map[string]*zkWrite{}, sessions: map[uint64]*zkSession{}},
		handovers: handoverGaps{epochs: map[uint64]uint64{}},
		opens:     openHistory{senders: map[uint64][]uint64{}, openers: map[uint64][]uint64{}, proxies: map[uint64]*proxyHistory{}},
	}
	l.publish(0)
	return l
}

// applied takes an entry that a replica has applied.
func (l *ledger) applied(r *replica, e *raftpb.Entry) {
	if i := int(e.GetIndex() - firstIndex); i < len(l.entries) {
		if known := l.entries[i]; known.GetTerm() != e.GetTerm() || !bytes.Equal(known.Data, e.Data) {
			l.fail("P1", "%s applied an entry of term %d at index %d, where one of term %d was committed", r.name, e.GetTerm(), e.GetIndex(), known.GetTerm())
		}
		return
	}
	l.checkCopies(r, e, l.memberHistory.members)
	l.followTerm(e)
	if members, ok := membershipIn(e); ok {
		l.checkCopies(r, e, members)
		l.checkChange(members)
	}
	l.memberHistory.committed(e)
	l.entries = append(l.entries, e)
	if data, ok := payload(e, batchTag); ok {
		batch := &pb.Batch{}
		must(batch.UnmarshalVT(data))
		l.note("entry %d of term %d is %v", e.GetIndex(), e.GetTerm(), batch)
		if r.status.Epoch == 0 && len(batch.Commands) > 0 {
			l.unrevealed = append(l.unrevealed, modelBefore{e.GetIndex(), l.model.copyForTrying()})
		}
		l.apply(r, e, batch)
	}
	l.digests = append(l.digests, l.records.digest)
}

func payload(e *raftpb.Entry, tag byte) ([]byte, bool) {
	if e.GetType() != raftpb.EntryNormal {
		return nil, false
	}
	if tag == batchTag && bytes.HasPrefix(e.Data, []byte{checksummedTag}) {
		return e.Data[1 : len(e.Data)-4], true
	}
	return bytes.CutPrefix(e.Data, []byte{tag})
}

// checkCopies is P1. A disk that has gone bad may have had a copy.
func (l *ledger) checkCopies(r *replica, e *raftpb.Entry, members membership) {
	copies := members.count(func(m consensus.Member) bool {
		diskOwner := l.soundDisk(m)
		return diskOwner == nil || diskOwner.disk.holds(e)
	})
	if copies < members.majority() {
		l.fail("P1", "%s applied index %d, which is on %d disks of %v", r.name, e.GetIndex(), copies, members)
	}
}

func (l *ledger) apply(r *replica, e *raftpb.Entry, batch *pb.Batch) {
	if len(batch.Commands) > 0 && !l.state.Follows(batch.Basis) {
		l.reach(WrongEntryVoid)
	}
	l.followWaits(e.GetTerm(), batch)
	l.checkVersion(batch)
	l.model.promotionsLeft = l.model.steps.Promotions
	if batch.SkipTo > l.model.revision+1 && l.state.Follows(batch.Basis) {
		l.model.revision = batch.SkipTo
	}
	l.model.time = batch.Time
	l.diskCap = int(batch.Cap.GetDisk())
	for i, outcome := range l.state.Apply(e.GetTerm(), batch) {
		l.model.version = l.state.Version()
		l.command(r, batch.Commands[i], outcome)
		l.noteFailures()
		l.noteTree(e.GetIndex())
	}
	if batch.Audit != nil {
		l.state.Audit(batch.Audit) // the records say where the next begins
	}
	records := slices.Collect(l.state.TakeChanges().Records())
	l.records.update(records)
	if len(records) > 1 || len(batch.Commands) > 0 || batch.SkipTo != 0 { // every entry changes the sums in the cell's own record
		l.recorded = e.GetIndex()
	}
	if l.state.Revision() != l.model.revision {
		l.fail("P8", "index %d takes the cell to revision %d, and the model to %d", e.GetIndex(), l.state.Revision(), l.model.revision)
	}
	if len(batch.Commands) > 0 {
		l.changed = e.GetIndex()
		l.publish(e.GetIndex())
	}
}

// followWaits only counts paths: a wait that is cut too short shows as a stale cache (F5).
func (l *ledger) followWaits(term uint64, batch *pb.Batch) {
	for _, name := range batch.Waiting {
		l.reach(WaitDeclared)
		l.waiting[name] = cmp.Or(l.waiting[name], term)
	}
	for _, c := range batch.Commands {
		for _, name := range c.Invalidated {
			if since := l.waiting[name]; since != 0 && since < term {
				l.reach(WaitInherited)
			}
			delete(l.waiting, name)
		}
	}
}

func (l *ledger) command(r *replica, c *pb.Command, outcome state.Outcome) {
	by := request{c.Session, c.Request}
	_, done := l.results[by]
	switch {
	case outcome.Redo:
		l.reach(Redone)
	case c.Open != nil:
		l.model.sessions[outcome.Opened.Token] = l.model.next()
		l.model.principals[outcome.Opened.Token] = c.Open.Principal
		l.opens.opened(outcome.Opened.Token, c.Open.Nonce)
		l.open(outcome.Opened.Token, time.Duration(c.Open.Lease))
		l.chooseGrace(outcome.Opened.Token, time.Duration(c.Open.Grace))
	case c.Leases != nil:
		l.masterTerms[len(l.masterTerms)-1].allow(c.Leases)
		l.commitGrace(time.Duration(c.Leases.Grace))
	case c.EndDelay != nil:
		l.endDelay(l.model.holder(c.EndDelay))
	case c.Promote != "":
		l.reach(GrantedInSteps)
		l.model.promote(l.model.locks[c.Promote])
	case l.model.sessions[c.Session] == 0:
	case c.Change.GetZk() != nil:
		l.zkCommand(c, outcome.Reply)
	case len(l.zkClients) > 0 && (c.Expire || c.Change.Close):
		l.zkEnd(c, outcome.Reply)
	case c.Expire || c.Change.Close:
		l.endStep(r, c, outcome)
	case !l.model.isOpen(c.Session):
	case done || outcome.Reply.Error.GetCode() == pb.Code_UNKNOWN_OUTCOME:
		l.reach(DuplicateInLog)
	case l.isBarred(by, outcome.Reply.Error):
		l.results[by] = result{code: pb.Code_LIMIT}
	case c.Refusal != nil:
		l.results[by] = l.refuse(by, c.Refusal)
	case isOverCap(outcome.Reply.Error):
		l.results[by] = l.refuseForCap(by, c.Change)
	default:
		before := l.model.files
		l.noteResults(c.Change.Txn, outcome.Reply.Results)
		l.results[by] = l.model.change(by, c.Change)
		if outcome.KeptWriters {
			l.keepWriters(before)
		}
	}
	if c.NoNewLane && !outcome.Redo {
		l.reach(NoNewLane)
		l.barredThrough[c.Session] = max(l.barredThrough[c.Session], c.Request)
	}
}

// publish adds to the histories what an entry has changed.
func (l *ledger) publish(index uint64) {
	l.noteTree(index)
	record := func(name string, v view) {
		if h := l.history[name]; len(h) == 0 || !v.matches(h[len(h)-1].view) || !v.hasSameRights(h[len(h)-1].view) {
			l.history[name] = append(h, period{index, v})
		}
	}
	for _, name := range l.names {
		record(name, l.model.viewWithACL(name))
	}
	for _, path := range lockPaths {
		record(lockName(path), l.model.lockViewWithACL(path))
	}
}

// reveal makes the entries up to index true.
func (l *ledger) reveal(index uint64) {
	if index <= l.revealed {
		return
	}
	l.unrevealed = slices.DeleteFunc(l.unrevealed, func(m modelBefore) bool { return m.index <= index })
	news := l.changed > l.revealed
	if l.revealed = index; news {
		for _, c := range l.clients {
			c.checkAgainstModel()
		}
	}
}

// between returns the periods that were true at some index from since to now.
func (l *ledger) between(name string, since uint64) []period {
	h := l.history[name]
	last := len(h) - 1
	for h[last].from > l.revealed {
		last--
	}
	first := last
	for h[first].from > since {
		first--
	}
	return h[first : last+1]
}

func (l *ledger) current(name string) view { return l.between(name, l.revealed)[0].view }

// explain returns the earliest index, from since on, at which a client's answer was true.
func (l *ledger) explain(c *client, promise, name string, since uint64, fits func(view) bool) uint64 {
	l.Answers++
	periods := l.between(name, since)
	i := slices.IndexFunc(periods, func(p period) bool { return fits(p.view) })
	if i < 0 {
		l.fail(promise, "%s has an answer on %s that was not true from index %d to %d: %+v", c.name, name, since, l.revealed, periods)
	}
	return max(since, periods[i].from)
}

// checkResult holds the answer to a change to what the log made of it (P8).
func (l *ledger) checkResult(c *client, id uint64, told result) {
	l.Answers++
	l.noteBarred(request{c.token(), id}, told)
	if truth, done := l.results[request{c.token(), id}]; !done || told != truth {
		l.fail("P8", "%s is told %+v of request %d; in the log: %v, with %+v", c.name, told, id, done, truth)
	}
}

// checkStore holds a replica's records to everyone else's at the same index.
func (l *ledger) checkStore(replica string, s store) {
	if s.at.Index >= firstIndex && s.digest != l.digests[s.at.Index-firstIndex] {
		l.fail("P1", "the records of %s at index %d differ from those that the log leads to", replica, s.at.Index)
	}
}
