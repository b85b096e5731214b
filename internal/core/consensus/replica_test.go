package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A replica plays the part of a Node's caller, and of its machine.
type replica struct {
	*cell
	name      string // of its machine
	as        string // the name that it runs under; the same, but for namesakes
	cfg       Config
	rate      float64       // of its clock
	wallError time.Duration // how far its wall clock is ahead
	syncTime  time.Duration
	applyTime time.Duration // of each entry, as a follower
	disk      image         // what would survive a power cut
	bad       bool          // the disk has forgotten something, and the replica is not yet proven
	lostLogs  []tail        // while it is bad, what it had each time that it forgot
	foreign   bool          // it belongs to another cell
	retired   bool          // it is never started again
	repeats   bool          // it sends its last heartbeats again at every tick
	noFlush   bool          // the store is never flushed

	mostApplied      int // entries in one Ready
	mostAppliedBytes int
	received         float64 // bytes of snapshots

	memory *PrivateMemory // the witness's; it outlives the process, but not a power cut
	// The log as it was last synced, and as the last process left it.
	synced, left logState

	// These are lost in a crash.
	node     *Node
	witness  *Witness
	store    store
	staged   store
	inbox    []func()
	queue    []Write
	syncing  int // how many Writes of the queue the disk is working on
	syncAt   time.Duration
	tickAt   time.Duration
	applyAt  time.Duration
	wakeAt   time.Duration // it is paused until then
	more     bool
	beats    map[string]*pb.PeerMessage // the last to each follower
	repeatAt map[string]time.Duration   // when its repeats begin
	owed     uint64                     // what had been revealed when it, or the run whose proof it has, started
}

type store struct {
	at   Position
	hash uint64
}

type image struct {
	store store
	log   Disk
}

func (d image) tail() tail {
	return tail{base: d.log.BaseIndex, baseTerm: d.log.BaseTerm, entries: d.log.Entries}
}

func (d image) floor() entryID {
	var saved pb.PeerIdentity
	must(saved.UnmarshalVT(d.log.Meta))
	return entryID{saved.FloorIndex, saved.FloorTerm}
}

func (r *replica) addr() string { return r.as + ":1" }

func (r *replica) clock() clock.Instant { return 1 + clock.Instant(float64(r.now)*r.rate) }

func (r *replica) timeOfDay() time.Time {
	return firstDay.Add(r.now*time.Duration(r.calendarSpeed) + r.timeOff + r.wallError)
}

func (r *replica) status() Status { return r.node.Status(r.clock()) }

func (r *replica) proven() bool { return r.node != nil && r.node.rejoin.isProven() }

// mayBeIn reports whether r, which is running, is one of the members at a position, or has yet to be told.
func (r *replica) mayBeIn(at Position) bool {
	me := r.node.self.identity
	return at.members.find(r.as) >= 0 && (me.member == 0 && !r.node.log.isFounding() || me.cell == at.founding.cell() && at.members.has(r.as, me.member) ||
		r.node.log.isFounding() && r.node.founder.ownFounding().agrees(at.founding) && at.members.has(r.as, me.member))
}

// isStranger reports whether r's disk says that it is not the member of its name at a position.
func (r *replica) isStranger(at Position) bool {
	var saved pb.PeerIdentity
	r.check(saved.UnmarshalVT(r.disk.log.Meta))
	return saved.Cell != 0 && saved.Member != 0 && (saved.Cell != at.founding.cell() || !at.members.has(r.as, saved.Member))
}

func (r *replica) holdsLease() bool {
	return r.node != nil && r.clock() < r.node.Mastership(r.clock()).Until
}

// hasSynced reports whether an entry is on r's disk, or was until that went bad.
func (r *replica) hasSynced(index, term uint64) bool {
	return slices.ContainsFunc(append(r.lostLogs, r.disk.tail()), func(log tail) bool { return log.holds(index, term) })
}

func (r *replica) propose() bool {
	r.proposals++
	r.more = true
	return r.node.Propose(r.clock(), fmt.Append(make([]byte, r.padding), r.proposals))
}

func (r *replica) pause(d time.Duration) { r.wakeAt = r.now + d }

func (r *replica) start() {
	if r.node != nil || r.retired {
		return
	}
	r.note("%s starts", r.name)
	disk, cfg := r.disk.log, r.cfg
	cfg.Name, cfg.Seed, cfg.ElectionTimeout = r.as, r.rand.Uint64(), cmp.Or(cfg.ElectionTimeout, timeout)
	cfg.Lease = cmp.Or(cfg.Lease, cfg.ElectionTimeout*19/20) // long, so that leases would overlap if they could
	cfg.TimeOfDay = r.timeOfDay
	cfg.CalendarSpeed = r.calendarSpeed
	var err error
	disk.Position, err = ParsePosition(r.disk.store.at.Marshal())
	r.check(err)
	r.memory = cmp.Or(r.memory, new(PrivateMemory))
	r.witness = NewWitness(r.memory)
	disk.Witness = r.witness
	r.node, err = New(cfg, disk, r.clock())
	r.check(err)
	if !r.leavesEmptyDisks {
		r.node.VouchEmpty()
	}
	r.node.KeepHistory(!r.atVersionThree)
	r.node.GuardSoleVoters(r.options.GuardsSoleVoters)
	r.beats, r.repeatAt = map[string]*pb.PeerMessage{}, map[string]time.Duration{}
	r.store, r.more = r.disk.store, true
	if r.node.self.state != proven {
		r.owed = r.revealed
	}
	r.checkInheritedProof()
}

// checkInheritedProof is P7 for a run that has just started. If it has inherited a proof, it must
// have forgotten nothing that was synced. Only that excuses it from owing what was revealed since.
func (r *replica) checkInheritedProof() {
	found, log := logStateOf(r.disk.log), r.disk.tail()
	hasVote := found.term > r.synced.term || found.term == r.synced.term && (found.vote == r.synced.vote || r.synced.vote == 0)
	hasEntries := log.base >= r.synced.lastIndex || log.holds(r.synced.lastIndex, r.synced.lastTerm)
	hasEntries = hasEntries || r.disk.floor().isAfter(entryID{r.synced.lastIndex, r.synced.lastTerm})
	if r.witness.HasProof() && found != r.left && !(hasVote && hasEntries) {
		r.fail("%s inherits a proof with a log at %+v, though %+v was synced", r.name, found, r.synced)
	}
	r.synced = found
}

// crash cuts the power.
func (r *replica) crash() {
	r.kill()
	r.memory = nil
}

// kill ends the process, and leaves its machine running. Some of the unsynced
// Writes survive, and the next may have got as far as swapping the store, or as emptying the log for a drop.
func (r *replica) kill() {
	if r.node == nil {
		return
	}
	r.note("%s crashes", r.name)
	done := r.rand.IntN(len(r.queue) + 1)
	r.begin(r.queue[min(r.syncing, done):done])
	r.save(r.queue[:done])
	if done < len(r.queue) && r.queue[done].Install && r.chance(0.5) {
		r.disk.store = r.staged
	}
	if done < len(r.queue) && r.queue[done].Drop && r.chance(0.5) {
		logOnly := r.queue[done]
		logOnly.Drop = false
		r.begin(r.queue[done : done+1])
		r.save([]Write{logOnly})
	}
	r.left = logStateOf(r.disk.log)
	r.node, r.inbox, r.queue, r.syncing, r.wakeAt = nil, nil, nil, 0, 0
}

// restartWith brings the replica back with another disk.
func (r *replica) restartWith(disk image) {
	r.crash()
	r.restartProcessWith(disk)
}

// restartProcessWith is restartWith on a machine that stays up.
func (r *replica) restartProcessWith(disk image) {
	r.kill()
	r.note("%s has a bad disk, at index %d", r.name, disk.store.at.Index)
	r.lostLogs = append(r.lostLogs, r.disk.tail())
	r.disk, r.bad = disk, true
	r.start()
}

func (r *replica) input(f func()) {
	if r.node != nil {
		r.inbox = append(r.inbox, f)
	}
}

// work is one turn of the replica's loop. After a pause the tick comes before
// the inbox, which is the awkward order.
func (r *replica) work() {
	if r.node == nil || r.now < r.wakeAt {
		return
	}
	if r.now >= r.tickAt || r.repeats && r.clock() >= r.node.Deadline() {
		r.repeatHeartbeats()
		r.tickAt = r.now + 5*time.Millisecond + r.upTo(5*time.Millisecond)
		r.node.Tick(r.clock())
		if reason := r.node.ResignReason(r.clock()); reason != "" {
			_ = r.node.Resign(r.clock(), reason, func() []byte { return nil }) // if nobody can take over, it goes on
		}
		r.more = true
	}
	r.workDisk()
	if !r.more && len(r.inbox) == 0 {
		return
	}
	for _, f := range r.inbox {
		f()
		r.checkMaster(r)
	}
	r.inbox = r.inbox[:0]
	entries := maxApplyEntries
	if r.applyTime > 0 && r.node.leader == nil {
		entries = 0
		if r.now >= r.applyAt {
			entries, r.applyAt = 1, r.now+r.applyTime
		}
	}
	r.carryOut(r.node.ReadyWith(r.clock(), entries))
	r.checkMaster(r)
	if r.pollsEarly {
		r.pollEarly()
	}
	if r.proven() {
		r.bad, r.lostLogs = false, nil
		if log := r.disk.tail(); max(log.last(), r.disk.floor().index) < r.owed {
			r.fail("%s is proven with a log that ends at %d, though %d was revealed before it started", r.name, log.last(), r.owed)
		}
	}
}

func (r *replica) repeatHeartbeats() {
	for _, to := range r.replicas {
		if beat := r.beats[to.as]; beat != nil && r.node.leader != nil && r.now >= r.repeatAt[to.as] {
			again := proto.CloneOf(beat)
			again.Repeated = true
			r.transmit(r, again)
		}
	}
}

func (r *replica) carryOut(rd Ready) {
	r.more = rd.More
	r.mostApplied = max(r.mostApplied, len(rd.Committed))
	applied := 0
	for _, e := range rd.Committed {
		applied += len(e.Data)
	}
	r.mostAppliedBytes = max(r.mostAppliedBytes, applied)
	r.queue = append(r.queue, rd.Writes...)
	for _, notice := range slices.Concat(rd.Notices, rd.Warnings) {
		r.note("%s: %s", r.name, notice)
	}
	for _, msg := range rd.Messages {
		r.transmit(r, msg)
		if r.repeats && msg.Kind == pb.PeerMessage_HEARTBEAT {
			r.beats[msg.To], r.repeatAt[msg.To] = msg, r.now+RepeatDelay(msg)
		}
	}
	for _, e := range rd.Committed {
		if !r.foreign {
			r.apply(r, e)
		}
		r.store.at = r.node.Position()
	}
	for _, request := range rd.Snapshots {
		r.stream(request)
	}
	if !r.noFlush && !slices.ContainsFunc(r.queue, func(w Write) bool { return w.Drop }) && (rd.Flush || r.chance(0.002)) {
		r.disk.store = r.store
		r.node.Durable(r.store.at.Index)
	}
}

func (r *replica) workDisk() {
	if r.syncing > 0 && r.now >= r.syncAt+r.syncTime {
		done := r.queue[:r.syncing]
		r.queue, r.syncing = r.queue[r.syncing:], 0
		r.save(done)
		r.witness.Synced()
		r.synced = logStateOf(r.disk.log)
		r.input(func() { r.node.Written(r.clock(), done[len(done)-1]) })
	}
	if r.syncing == 0 {
		r.syncing, r.syncAt = len(r.queue), r.now
		r.begin(r.queue)
	}
}

func (r *replica) begin(writes []Write) {
	for _, w := range writes {
		r.witness.Begin(w)
	}
}

// save does writes. It never changes a slice in place, so a copy of an image stays as it was.
func (r *replica) save(writes []Write) {
	log := &r.disk.log
	for _, w := range writes {
		if w.Install {
			r.disk.store, r.store = r.staged, r.staged
			r.installs++
			if w.Reset == nil {
				r.shortcuts++
			}
		}
		if w.Reset != nil {
			log.BaseIndex, log.BaseTerm, log.Entries = w.Reset.Index, w.Reset.Term, nil
		}
		if w.Drop {
			r.disk.store, r.store = store{}, store{}
			r.drops++
		}
		if w.HardState != nil {
			log.HardState = w.HardState
		}
		if len(w.Entries) > 0 {
			log.Entries = slices.Concat(log.Entries[:w.Entries[0].GetIndex()-1-log.BaseIndex], w.Entries)
		}
		if w.Meta != nil {
			log.Meta, log.Damaged = w.Meta, false
		}
		if w.Compact > r.disk.store.at.Index {
			r.fail("%s compacts to %d, but its store is durable only to %d", r.name, w.Compact, r.disk.store.at.Index)
		}
		if w.Compact != 0 {
			gone := w.Compact - log.BaseIndex
			log.BaseIndex, log.BaseTerm, log.Entries = w.Compact, log.Entries[gone-1].GetTerm(), log.Entries[gone:]
		}
	}
}

// headerTo returns the header of a snapshot that r sends to a founder, as master of term.
func (r *replica) headerTo(to *replica, term uint64) *pb.PeerMessage {
	return r.node.self.message(pb.PeerMessage_APPEND, peer{name: to.as, id: founderID(to.as)}, term)
}

// stream sends the store as it was last flushed, or as it is now.
func (r *replica) stream(request SnapshotRequest) {
	sender, snapshot := r.node, r.store
	if r.chance(0.5) {
		snapshot = r.disk.store
	}
	if r.atVersionThree {
		request.Header.Commit, request.Header.CommitTerm = 0, 0
	}
	refusers := map[*replica]bool{}
	for _, to := range r.reachedBy(r, request.Header) {
		r.after(min(r.upTo(r.late), r.streamTime), func() {
			to.input(func() { refusers[to] = to.node.PrepareForSnapshot(to.clock(), request.Header, true) == RefuseSnapshot })
		})
	}
	r.reportStream(request.Header, r.streamTime)
	r.after(r.streamTime, func() {
		ok := false
		for _, to := range r.reachedBy(r, request.Header) {
			if to.node == nil || refusers[to] || r.chance(r.loss) {
				continue
			}
			ok = true
			to.input(func() {
				if to.node.OfferSnapshot(to.clock(), request.Header, snapshot.at) {
					to.staged = snapshot
				}
			})
		}
		r.after(time.Millisecond, func() {
			if r.node == sender {
				r.input(func() { sender.SnapshotSent(r.clock(), request.Header.To, ok) })
			}
		})
	})
}

// reportStream has the receiver of a snapshot note its bytes as they come, for the time that is left.
func (r *replica) reportStream(header *pb.PeerMessage, left time.Duration) {
	const step = 10 * time.Millisecond
	if left < step || r.snapshotBytes == 0 {
		return
	}
	r.after(step, func() {
		for _, to := range r.reachedBy(r, header) {
			to.received += float64(r.snapshotBytes) * float64(step) / float64(r.streamTime)
			to.input(func() { to.node.NoteSnapshotBytes(to.clock(), uint64(to.received)) })
		}
		r.reportStream(header, left-step)
	})
}
