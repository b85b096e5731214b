package history

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// The limits of a history for which none are given.
const (
	DefaultBytes = 1 << 30
	DefaultAge   = 30 * 24 * time.Hour
)

// MinBytes is the least that a history can be held to. It has room for a few of the largest files.
const MinBytes = 4 << 20

// All the package's waits derive from these two.
const (
	// beat is how often files are synced and tidied, and the longest that a query waits for an event.
	beat = pb.HistoryCallTime / 2
	// poll is how often a wait looks at what sends it no signal.
	poll = beat / 100
)

// Config is what a History starts with.
type Config struct {
	FS     vfs.FS
	Dir    string
	Bytes  int64
	Age    time.Duration
	Logger *slog.Logger
}

// A Cell is what a History needs of its replica. Its methods may be called from any goroutine.
type Cell interface {
	// ID returns the cell's, or zero until the replica has joined it.
	ID() uint64
	// Peers returns the other members, and the master, which may be this replica or nil.
	Peers() (others []*pb.Address, master *pb.Address)
	// Voters returns the names of the members that are neither learners nor suspended, and whether this is one. It leaves this one out.
	Voters() (others []string, isVoter bool)
	// Call returns the reply's error as its own.
	Call(ctx context.Context, to *pb.Address, call *pb.HistoryCall) (*pb.HistoryReply, error)
	// Locate returns an index that no answer has gone beyond. It is for the master, like ProposeAct.
	Locate() (index uint64, err *pb.Error)
	ProposeAct(*pb.Act) *pb.Error
	SaveSoon()
	// Guards is as in package node. It returns none if the replica is stopping.
	Guards(paths []string, principal string) (guards []state.Guard, revision uint64)
	HasIssued(revision uint64) bool
	// Version returns the cell's, or zero if the replica is stopping.
	Version() uint32
}

// A History is one replica's. It is safe for concurrent use.
type History struct {
	cfg    Config
	cell   Cell
	dir    folder
	cellID uint64 // set before the segments are first loaded
	lastID atomic.Uint64
	limit  atomic.Int64 // Config.Bytes, or less if the disk is small or nearly full

	queue   queue
	scans   scanLimit
	toTidy  chan struct{} // wakes the keeper
	failing atomic.Bool   // the last write failed, and that has been logged

	// These are log indexes.
	queuedIndex   atomic.Uint64 // of the last Save
	recordedIndex atomic.Uint64 // of the last that it has written, or tried to
	jumpedTo      atomic.Uint64 // the last that the store reached by a start or a snapshot

	mu       sync.Mutex
	files    snapshot
	changed  chan struct{} // closed and replaced when any of these changes
	erased   int           // so many of the purges are done, and on the disk
	floor    pb.Position   // it has let go of all through this, and does not want it again
	searches []search      // for the holes
	mending  mending
	acts     []loggedAct // the last few
	unlogged []*pb.Act   // those that this replica has yet to have logged
	damaged  []uint64    // the ids of segments that could not be read
}

// A snapshot is what the history has at one moment. Nothing in it changes.
type snapshot struct {
	segments []*segment // in order
	purges   []purge    // in the order in which they became known
	isLoaded bool
}

// A span is the positions after one, up to and including another.
type span struct{ after, through pb.Position }

// A purge takes the contents from all earlier events at a path, and below it.
type purge struct {
	at      pb.Position
	path    string
	heardAt time.Time // by this process
}

func (p purge) erases(r *record) bool { return r.at.Before(p.at) && name.IsWithin(r.path, p.path) }

// end returns how far the history has come.
func (s snapshot) end() pb.Position {
	if len(s.segments) == 0 {
		return pb.Position{}
	}
	return s.segments[len(s.segments)-1].through
}

func (s snapshot) size() (bytes int64) {
	for _, one := range s.segments {
		bytes += one.size()
	}
	return bytes
}

// holes returns, in order, the spans that it lacks between a position and its end.
func (s snapshot) holes(after pb.Position) (holes []span) {
	for _, one := range s.segments {
		if after.Before(one.after) {
			holes = append(holes, span{after, one.after})
		}
		after = later(after, one.through)
	}
	return holes
}

func later(p, q pb.Position) pb.Position {
	if p.Before(q) {
		return q
	}
	return p
}

func earlier(p, q pb.Position) pb.Position {
	if p.Before(q) {
		return p
	}
	return q
}

// New returns a History that takes events at once, but does nothing with them until Run.
func New(cfg Config, cell Cell) *History {
	cfg.Bytes = cmp.Or(cfg.Bytes, DefaultBytes)
	cfg.Age = cmp.Or(cfg.Age, DefaultAge)
	h := &History{cfg: cfg, cell: cell, dir: folder{cfg.FS, cfg.Dir}, changed: make(chan struct{}), toTidy: make(chan struct{}, 1)}
	h.queue.chunks = make(chan *chunk, maxQueuedChunks)
	h.scans = newScanLimit()
	return h
}

// Run keeps the history until ctx ends. It then writes what Record is given until EndRecording.
func (h *History) Run(ctx context.Context) {
	defer h.queue.discard()
	for h.cell.ID() == 0 && clock.Sleep(ctx, poll) {
	}
	for h.cell.ID() != 0 && !h.report(h.load()) && clock.Sleep(ctx, beat) {
	}
	if !h.snapshot().isLoaded {
		return
	}
	var running sync.WaitGroup
	running.Go(func() { newKeeper(h).run(ctx) })
	running.Go(func() { h.keepCopying(ctx) })
	running.Go(func() { h.keepLoggingActs(ctx) })
	(&recorder{history: h, builder: newBlockBuilder()}).run(ctx)
	running.Wait()
}

func (h *History) load() error {
	h.cellID = h.cell.ID()
	if err := h.dir.fs.MkdirAll(h.dir.path, 0o700); err != nil {
		return err
	}
	segments, lastID, err := h.dir.load(h.cellID)
	if err = cmp.Or(err, folder{h.dir.fs, h.dir.fs.PathDir(h.dir.path)}.sync()); err != nil {
		return err
	}
	h.lastID.Store(lastID)
	var sound []*segment
	for _, s := range segments {
		err := h.dir.read(s, h.findPurges)
		if errors.Is(err, errDamaged) {
			err = h.dir.fs.Remove(h.dir.pathOf(s.id))
		} else {
			sound = append(sound, s)
		}
		if err != nil {
			return err
		}
	}
	acts, err := h.dir.loadActs()
	if err != nil {
		return err
	}
	h.update(func() {
		h.files.segments, h.files.isLoaded = sound, true
		h.unlogged = append(h.unlogged, acts...)
	})
	h.measure()
	return nil
}

func (h *History) findPurges(f segmentFile) error {
	return f.eachBlock((*block).hasSubtreeEvents, func(_ *block, records []record) error {
		for i := range records {
			h.notePurge(&records[i])
		}
		return nil
	})
}

func (b *block) hasSubtreeEvents() bool { return b.HasSubtreeEvents }

// notePurge takes any record, before a query can find it.
func (h *History) notePurge(r *record) {
	if r.op != pb.HistoryEvent_PURGE {
		return
	}
	p := purge{r.at, strings.Clone(r.path), time.Now()}
	h.update(func() {
		if !slices.ContainsFunc(h.files.purges, func(known purge) bool { return known.at == p.at }) {
			h.files.purges = append(h.files.purges, p)
		}
	})
}

// measure sets the limit. The history takes a sixteenth of the disk at most, and gives way as the rest of that fills.
func (h *History) measure() {
	limit := h.cfg.Bytes
	if disk, err := h.dir.fs.GetDiskUsage(h.dir.path); err == nil && disk.TotalBytes > 0 {
		limit = int64(min(uint64(limit), disk.TotalBytes/16, (disk.AvailBytes+uint64(h.snapshot().size()))/8))
	}
	h.limit.Store(limit)
}

// segmentBytes is the size at which a file is finished. Files are what is trimmed, and small ones are gentle to delete.
func (h *History) segmentBytes() int64 { return min(max(h.limit.Load()/32, 4<<10), 8<<20) }

func (h *History) blockBytes() int { return int(min(h.segmentBytes(), maxBlockBytes)) }
func (h *History) trimBytes() int  { return int(min(h.segmentBytes()/4, maxTrimBytes)) }

// segmentTime is the most time that a file is to span, in milliseconds. Files are what expires.
func (h *History) segmentTime() uint64 { return uint64(h.cfg.Age.Milliseconds() / 16) }

// isNear reports whether two times may be in one file.
func (h *History) isNear(a, b uint64) bool { return max(a, b)-min(a, b) <= h.segmentTime() }

func timeOfDay() uint64 { return state.StampOf(time.Now()) }

func (h *History) newSegment(after pb.Position, isDraft bool, builder *blockBuilder) *segmentWriter {
	return h.dir.create(h.lastID.Add(1), h.cellID, after, isDraft, builder)
}

func (h *History) snapshot() snapshot {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.files
}

func (h *History) update(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
	close(h.changed)
	h.changed = make(chan struct{})
}

// await reports whether a condition, which is tested under the lock, has come to hold before ctx ended.
func (h *History) await(ctx context.Context, holds func() bool) bool {
	for {
		h.mu.Lock()
		ok, changed := holds(), h.changed
		h.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// replace puts a segment in place of some that have the same ids or others.
func (h *History) replace(s *segment, old ...*segment) { h.replaceAll([]*segment{s}, old) }

func (h *History) replaceAll(fresh, old []*segment) {
	h.update(func() {
		segments := slices.DeleteFunc(slices.Clone(h.files.segments), func(one *segment) bool {
			return slices.ContainsFunc(old, func(o *segment) bool { return o.id == one.id })
		})
		h.files.segments = append(segments, fresh...)
		sortSegments(h.files.segments)
	})
}

func (h *History) wakeKeeper() {
	select {
	case h.toTidy <- struct{}{}:
	default:
	}
}

// awaitRoom reports whether the history has come under its limit, less a margin, before ctx ended.
func (h *History) awaitRoom(ctx context.Context) bool {
	h.wakeKeeper()
	return h.await(ctx, func() bool { return h.isHopeless() || h.files.size()+2*h.segmentBytes() <= h.limit.Load() }) && !h.isHopeless()
}

// isHopeless reports whether the disk is so full that a wait for room would only pin the store's files.
func (h *History) isHopeless() bool { return h.limit.Load() < 8*h.segmentBytes() }

// report logs the first of a run of failures, and returns whether this was a success.
func (h *History) report(err error) bool {
	if wasFailing := h.failing.Swap(err != nil); err != nil && !wasFailing && !errors.Is(err, context.Canceled) {
		h.cfg.Logger.Warn("cannot keep the history; what it misses will be copied from other replicas", "error", err)
	}
	return err == nil
}

// Stats are a History's figures, for metrics.
type Stats struct {
	Bytes, Limit int64
	Gaps         int // the holes after its first file
}

// Stats returns the present figures.
func (h *History) Stats() Stats {
	files := h.snapshot()
	stats := Stats{Bytes: files.size(), Limit: h.limit.Load()}
	if len(files.segments) > 0 {
		stats.Gaps = len(files.holes(files.segments[0].after))
	}
	return stats
}

func overloaded(format string, args ...any) *pb.Error {
	return pb.Errorf(pb.Code_OVERLOADED, format, args...)
}
