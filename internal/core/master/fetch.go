package master

// A shard itself reads small contents that have spilled, if the kernel has them in memory.
// Any other read of spilled contents is parked by its shard while they are fetched,
// and is then decided afresh: its session, its right and its leave to cache
// may all have gone meanwhile. The coordinator only carries each Fetch to the store
// and back, and no shard is stopped for one. state/contents.go has the design.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/flat"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

const (
	// The shards share maxFetches that may be under way, but each may have leastFetches.
	maxFetches   = 16
	leastFetches = 4
	// A Fetch is full at so many files, or bytes. No more are begun while maxHeldBytes have come and wait for their shard.
	fetchFiles   = 64
	fetchBytes   = 1 << 20
	maxHeldBytes = leastFetches * fetchBytes
	// fetchCost makes principals take turns, whatever the sizes of their files.
	fetchCost = 4 << 10
	// fetchedOverhead is what it takes to keep a file, beyond its contents.
	fetchedOverhead = 256
	// rechecksPerTurn is how many of the wanted files are looked at, to see if they have changed.
	rechecksPerTurn = 8

	// maxReadAtOnce is the largest file that a shard reads itself. That takes about as long as to park a read.
	maxReadAtOnce = 16 << 10
	// keptAtOnce is how many of those it keeps, so that a popular one takes no system call.
	keptAtOnce = 256
)

// A Fetch reads some files' contents from the store, for one shard.
type Fetch struct {
	Files  []*state.Fetch
	wanted []*wantedFile // one for each
	bytes  int           // of those
	worker *worker
}

func (f *Fetch) isFull() bool { return len(f.Files) == fetchFiles || f.bytes >= fetchBytes }

// A wantedFile is one whose contents reads wait for, or have lately waited for.
type wantedFile struct {
	fetch  *state.Fetch // another goroutine may be writing to it until it is found
	reads  []shard.Read
	isOver bool // it has been found, or its reads have gone on without it
}

// A fetchTable has one shard's wanted files. It keeps the latest to be found, for their next readers.
type fetchTable struct {
	byPath    flat.Map[string, *wantedFile]
	unasked   share.Queue[uint64, *wantedFile] // by session
	begun     []*Fetch                         // in this turn
	room      int                              // for more Fetches
	heldBytes int                              // by reads that have been resumed, and not yet decided

	unchecked shard.Queue[*wantedFile]
	checkedAt uint64 // the state's revision

	found            shard.Queue[*wantedFile] // oldest first
	bytes, mostBytes int

	readCached state.QuickRead          // may be nil
	lastRead   [keptAtOnce]*state.Fetch // by generation
}

func newFetchTable(st *state.View, shards int) fetchTable {
	return fetchTable{room: max(maxFetches/shards, leastFetches), mostBytes: st.Contents.RecentLimit() / shards}
}

// contentsFor returns a Fetch of a path that a read may use, or nil. It may be of an earlier generation.
func (t *fetchTable) contentsFor(r *shard.Read, path string) *state.Fetch {
	if r.Fetched != nil && r.Fetched.Path == path { // mutant:P10-Fetched
		return r.Fetched
	}
	if w := t.byPath.Get(path); w != nil && w.isOver {
		return w.fetch
	}
	return nil
}

// readAtOnce takes a Fetch that has just been begun. It returns one that has found the same contents, or nil.
func (t *fetchTable) readAtOnce(f *state.Fetch) *state.Fetch {
	if t.readCached == nil || f.Size() > maxReadAtOnce {
		return nil
	}
	last := &t.lastRead[f.Generation()%keptAtOnce]
	if *last != nil && (*last).Generation() == f.Generation() && (*last).Path == f.Path { // mutant:S1-lastRead
		return *last
	}
	if !f.Try(t.readCached) {
		return nil
	}
	*last = f
	return f
}

// awaitContents parks a read of a file that has spilled.
func (rd *reader) awaitContents(sess *state.Session, r shard.Read, file *state.Lookup) {
	if rd.state.Contents.IsUnread(r.Name) { // mutant:S6-awaitContents
		r.Caller.Fail(pb.Errorf(pb.Code_DAMAGED, "the cell's only disk cannot read the contents of %s; it keeps trying, until the file is written again or deleted", r.Name))
		return
	}
	t, pool := &rd.fetches, rd.admission.pools.fetches
	// This bounds the files that stay queued after a write has answered their reads.
	// Those that reads still wait for are fewer, for they are bounded by the pool.
	maxUnasked := pool.Size() / readOverhead
	if t.unasked.Len() >= maxUnasked || !rd.park(pool, sess, &r) {
		r.Caller.Fail(rd.admission.pools.errFetchesFull)
		return
	}
	w := t.byPath.Get(r.Name)
	if w == nil || w.isOver {
		w = &wantedFile{fetch: file.Fetch()}
		t.byPath.Set(r.Name, w)
		if isFirst := t.unasked.Len() == 0 && (len(t.begun) == 0 || !t.begun[0].isFull()); isFirst && t.mayAsk() {
			t.ask(w) // it needs no turn
		} else {
			t.unasked.Push(sess.Principal(), sess.Token%deferredFlows, w)
		}
		t.unchecked.Push(w)
	}
	w.reads = append(w.reads, r)
}

// filling returns the Fetch of this turn that is not full, or nil.
func (t *fetchTable) filling() *Fetch {
	if n := len(t.begun); n > 0 && !t.begun[n-1].isFull() {
		return t.begun[n-1]
	}
	return nil
}

func (t *fetchTable) mayAsk() bool {
	return t.filling() != nil || t.room > 0 && t.heldBytes < maxHeldBytes // mutant:P11-heldBytes
}

// ask adds a file to a Fetch of this turn.
func (t *fetchTable) ask(file *wantedFile) {
	const usualFiles = 8
	f := t.filling()
	if f == nil {
		f = &Fetch{Files: make([]*state.Fetch, 0, usualFiles), wanted: make([]*wantedFile, 0, usualFiles)}
		t.begun = append(t.begun, f)
		t.room--
	}
	f.Files = append(f.Files, file.fetch)
	f.wanted = append(f.wanted, file)
	f.bytes += file.fetch.Size()
}

// askForContents hands over the Fetches of this turn, which are as many as there is room for.
func (w *worker) askForContents() {
	t := &w.reader.fetches
	for t.unasked.Len() > 0 && t.mayAsk() {
		t.unasked.Pop(func(file *wantedFile) int {
			if !file.isOver {
				t.ask(file)
			}
			return fetchCost
		})
	}
	for _, f := range t.begun {
		f.worker = w
	}
	w.results.fetches = append(w.results.fetches, t.begun...)
	t.begun = emptied(t.begun)
}

// TakeFetches returns those that the shards have asked for since it was last called.
func (m *Master) TakeFetches() []*Fetch {
	fetches := m.fetches
	m.fetches = nil
	return fetches
}

// Deliver gives a Fetch that is done to the shard that asked for it, whose master may have gone. Collect must follow.
func (f *Fetch) Deliver() {
	f.worker.set.load.Add(int64(len(f.Files) * callLoad))
	f.worker.inbox.put(func(in *mail) { in.fetched = append(in.fetched, f) })
}

// takeFetched resumes the reads that waited for a Fetch. Each takes its contents along, so none can lose them to another.
func (w *worker) takeFetched(f *Fetch) {
	t := &w.reader.fetches
	t.room++
	w.isUnflushed = true // it may ask for more
	for _, file := range f.wanted {
		prefetch.Object(file.fetch)
		prefetch.Slice(file.reads)
	}
	for _, file := range f.wanted {
		if file.isOver {
			continue
		}
		for i := range file.reads {
			file.reads[i].Fetched = file.fetch
		}
		t.heldBytes += len(file.reads) * file.fetch.Size()
		w.shard.Resume(file.reads)
		file.reads, file.isOver = nil, true
		t.keep(file)
	}
	t.dropChecked()
}

// keep takes a file that has been found, and forgets the oldest for which that leaves no room.
func (t *fetchTable) keep(w *wantedFile) {
	t.found.Push(w)
	for t.bytes += w.size(); t.bytes > t.mostBytes; {
		oldest := t.found.Pop()
		t.bytes -= oldest.size()
		if t.byPath.Get(oldest.fetch.Path) == oldest {
			t.byPath.Delete(oldest.fetch.Path)
		}
		oldest.fetch = nil // it may still be among the unchecked
	}
}

func (w *wantedFile) size() int { return len(w.fetch.Path) + len(w.fetch.Found()) + fetchedOverhead }

func (t *fetchTable) dropChecked() {
	for t.unchecked.Len() > 0 && t.unchecked.Peek(1)[0].isOver {
		t.unchecked.Drop(1)
	}
}

// isRecheckDue reports whether a file that reads wait for may have changed.
func (t *fetchTable) isRecheckDue(revision uint64) bool {
	return t.unchecked.Len() > 0 && revision != t.checkedAt
}

// recheckWanted takes the wanted files in turn, and resumes the reads of any that has been written or deleted.
// New contents are in memory, so a file that keeps changing cannot outrun its readers, however slow the store is.
func (rd *reader) recheckWanted(now clock.Instant) {
	t := &rd.fetches
	if !t.isRecheckDue(rd.state.Revision()) {
		return
	}
	t.checkedAt = rd.state.Revision()
	for left := min(t.unchecked.Len(), rechecksPerTurn); left > 0 && t.unchecked.Len() > 0; left-- {
		w := t.unchecked.Pop()
		if rd.state.Contents.IsSpilled(w.fetch.Path) {
			t.unchecked.Push(w)
		} else {
			t.byPath.Delete(w.fetch.Path)
			for _, r := range w.reads { // at once, since the contents may spill again
				rd.unpark(&r)
				rd.read(now, r)
			}
			w.reads, w.isOver = nil, true
		}
		t.dropChecked()
	}
}
