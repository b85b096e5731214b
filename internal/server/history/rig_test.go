package history

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A rig is some histories on disks in memory, which are given the same Saves. Use it in a synctest bubble.
type rig struct {
	t        *testing.T
	members  []*member
	index    uint64
	revision uint64
	written  map[string]*pb.PastNode // the present node at each path
	pathAt   map[uint64]string       // by revision

	cannotCommit atomic.Bool
	proposed     sync.Map // acts, by id
}

// A member is one of them, and its Cell.
type member struct {
	*History  // nil while it is down
	rig       *rig
	name      string
	cfg       Config
	stop      func()
	isLearner bool
	isOld     bool                               // it runs a release that purges no feeds
	isBelow9  bool                               // its cell's version is
	guard     func(path string) (readers string) // if it is set, the state has applied all
	aclSetAt  uint64

	bytesPerSecond int // of the replies that it gets; zero for no limit
}

var administrator = &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}

var alice = &pb.Principal{Name: "alice", Role: pb.Principal_CLIENT}

func newRig(t *testing.T, members int, cfg Config) *rig {
	r := &rig{t: t, index: 1, revision: 1, written: map[string]*pb.PastNode{}, pathAt: map[uint64]string{}}
	for i := range members {
		own := cfg
		own.Dir, own.Logger = "/history", slog.New(slog.DiscardHandler)
		if own.FS == nil {
			own.FS = vfs.NewCrashableMem()
		}
		r.members = append(r.members, &member{rig: r, name: string(rune('a' + i)), cfg: own})
	}
	for _, m := range r.members {
		m.start()
	}
	t.Cleanup(func() {
		for _, m := range r.members {
			m.stop()
		}
	})
	return r
}

var membership sync.Mutex // for each member's History

func (m *member) start() {
	h := New(m.cfg, m)
	membership.Lock()
	m.History = h
	membership.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { h.Run(ctx) })
	m.stop = sync.OnceFunc(func() {
		membership.Lock()
		m.History = nil
		membership.Unlock()
		cancel()
		h.EndRecording()
		running.Wait()
	})
}

func (m *member) Locate() (uint64, *pb.Error) {
	if m.rig.cannotCommit.Load() {
		return 0, errNoMaster
	}
	return m.rig.index, nil
}

func (m *member) ProposeAct(act *pb.Act) *pb.Error {
	m.rig.proposed.Store(act.Id, act)
	return nil
}

func (m *member) ID() uint64            { return 7 }
func (m *member) SaveSoon()             {}
func (m *member) HasIssued(uint64) bool { return true }

func (m *member) Version() uint32 {
	if m.isBelow9 {
		return feedPurgeVersion - 1
	}
	return feedPurgeVersion
}

// Guards are those of a state that has applied nothing, and lets everybody read, unless the member has a guard.
func (m *member) Guards(paths []string, _ string) (guards []state.Guard, revision uint64) {
	if m.guard != nil {
		for _, path := range paths {
			guards = append(guards, state.Guard{Exists: true, Readers: m.guard(path), ACLGeneration: m.aclSetAt})
		}
		return guards, m.rig.revision
	}
	return slices.Repeat([]state.Guard{{Exists: true, Readers: pb.Everyone}}, len(paths)), 1
}

func (m *member) Peers() (others []*pb.Address, master *pb.Address) {
	for _, o := range m.rig.members {
		if o != m {
			others = append(others, &pb.Address{Name: o.name})
		}
	}
	return others, &pb.Address{Name: m.name}
}

func (m *member) Voters() (others []string, isVoter bool) {
	for _, o := range m.rig.members {
		if o != m && !o.isLearner {
			others = append(others, o.name)
		}
	}
	return others, !m.isLearner
}

func (m *member) Call(ctx context.Context, to *pb.Address, call *pb.HistoryCall) (*pb.HistoryReply, error) {
	membership.Lock()
	h := m.rig.members[to.Name[0]-'a'].History
	membership.Unlock()
	if h == nil {
		return nil, io.ErrClosedPipe
	}
	reply := h.Serve(ctx, call)
	if call.Settle != nil && m.rig.members[to.Name[0]-'a'].isOld {
		reply.Page = nil
	}
	if m.bytesPerSecond > 0 && !clock.Sleep(ctx, time.Duration(reply.SizeVT())*time.Second/time.Duration(m.bytesPerSecond)) {
		return nil, ctx.Err()
	}
	return reply, reply.Error.Err()
}

// A change writes a value at a path, or with no value is an event of another kind.
type change struct {
	op    pb.HistoryEvent_Op
	path  string
	value []byte
	act   uint64
	age   time.Duration // when the members hear of it
}

func put(path, value string) change { return change{path: path, value: []byte(value)} }

// save gives one entry to each member that is up, lets a tenth of a second pass, and returns the last revision.
func (r *rig) save(changes ...change) uint64 {
	r.give(Save{}, changes...)
	time.Sleep(beat / 10)
	return r.revision
}

func (r *rig) give(s Save, changes ...change) {
	s.Revision, s.StoreIndex = r.revision, r.index
	r.index++
	var events []*pb.HistoryEvent
	for i, c := range changes {
		r.revision++
		r.pathAt[r.revision] = c.path
		e := &pb.HistoryEvent{Op: c.op, Path: c.path, Revision: r.revision, Number: pb.FirstNumberIn(r.index) + uint64(i), Act: c.act}
		e.Time = state.StampOf(time.Now().Add(-c.age))
		e.Readers = []byte(pb.Everyone)
		if c.value != nil {
			e.Old = r.written[c.path]
			r.written[c.path] = &pb.PastNode{
				Generation: r.revision, Contents: c.value, Size: uint32(len(c.value)), Checksum: xxhash.Sum64(c.value),
			}
		}
		events = append(events, e)
	}
	s.LastRevision, s.Index = r.revision, r.index
	for _, m := range r.members {
		if m.History != nil {
			s.List = copyOf(events)
			m.Record(s)
		}
	}
}

// copyOf shares the contents.
func copyOf(events []*pb.HistoryEvent) (copies []*pb.HistoryEvent) {
	for _, e := range events {
		c := &pb.HistoryEvent{Op: e.Op, Path: e.Path, Revision: e.Revision, Number: e.Number, Time: e.Time, Act: e.Act, Readers: e.Readers}
		if n := e.Old; n != nil {
			c.Old = &pb.PastNode{Generation: n.Generation, HasContents: true, Contents: n.Contents, Size: n.Size, Checksum: n.Checksum}
		}
		copies = append(copies, c)
	}
	return copies
}

// ask returns all of a query's pages, as an administrator gets them.
func (m *member) ask(q *pb.HistoryQuery) (events []*pb.HistoryEvent, err error) {
	for {
		reply := m.Serve(m.rig.t.Context(), &pb.HistoryCall{Query: q, Principal: administrator})
		if reply.Error != nil {
			return nil, reply.Error
		}
		events = append(events, reply.Page.Events...)
		if q.After, q.Last = reply.Page.Through, 0; !reply.Page.More {
			return events, nil
		}
	}
}

// count returns how many events of each kind a subtree has.
func (m *member) count(path string) map[pb.HistoryEvent_Op]int {
	m.rig.t.Helper()
	events, err := m.ask(&pb.HistoryQuery{Path: path, Recursive: true})
	if err != nil {
		m.rig.t.Fatal(err)
	}
	counts := map[pb.HistoryEvent_Op]int{}
	for _, e := range events {
		counts[e.Op]++
	}
	return counts
}

// contentsAt returns what a file had at a revision, if it has been written since.
func (m *member) contentsAt(path string, revision uint64) (string, error) {
	events, err := m.ask(&pb.HistoryQuery{Path: path, AsOf: revision})
	for _, e := range events {
		if e.Old.GetHasContents() {
			return string(e.Old.Contents), err
		}
	}
	return "", errors.Join(err, io.EOF)
}

// disk returns all the bytes in the member's files.
func (m *member) disk() []byte {
	var all bytes.Buffer
	names, _ := m.cfg.FS.List(m.cfg.Dir)
	for _, file := range names {
		if f, err := m.cfg.FS.Open(m.cfg.FS.PathJoin(m.cfg.Dir, file)); err == nil {
			_, _ = all.ReadFrom(f)
			_ = f.Close()
		}
	}
	return all.Bytes()
}

func isCode(err error, code pb.Code) bool {
	refusal, _ := errors.AsType[*pb.Error](err)
	return refusal.GetCode() == code
}
