package master_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

func TestReadsWhoseContentsCrowdEachOtherOutAreFetchedOnce(t *testing.T) {
	const files = 4
	contents := []byte("contents")
	r, sess := spilledFiles(t, state.ContentsLimits{}, files, contents) // so none is kept
	for i := range files {
		r.send(sess, &pb.Request{Read: &pb.Read{Name: fmt.Sprint("/", i)}})
	}
	r.runAside()
	r.answerFetches(contents)
	if r.runAside(); r.open != 0 {
		t.Fatalf("%d reads are unanswered", r.open)
	}
}

// spilledFiles returns a rig whose shards run on demand, with a session and so many files that are in the store alone.
func spilledFiles(t *testing.T, limits state.ContentsLimits, files int, contents []byte) (r *rig, sess uint64) {
	r = newRig(t, version.Floor)
	r.state = state.NewWith(limits)
	r.shards = master.Shards{Count: 2, LightLoad: master.NeverLight, Runner: &r.runner}
	r.takeOver()
	sess = r.sessions("p", 1)[0]
	for i := range files {
		r.must(sess, txn(&pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprint("/", i), Contents: contents}))
	}
	r.state.TakeChanges()
	r.state.Saved()
	return r, sess
}

// runAside takes enough turns for the shards to be woken, and for their results to be taken.
func (r *rig) runAside() {
	for range 2 {
		r.now = r.now.Add(2 * time.Millisecond)
		r.turn()
	}
}

// answerFetches returns how many files were asked for.
func (r *rig) answerFetches(contents []byte) (files int) {
	for _, f := range r.master.TakeFetches() {
		for _, file := range f.Files {
			file.SetFound(contents)
		}
		f.Deliver()
		files += len(f.Files)
	}
	return files
}

func TestFetchedFileIsKeptForItsNextReader(t *testing.T) {
	contents := make([]byte, 1000)
	r, sess := spilledFiles(t, state.ContentsLimits{Recent: 4 * len(contents)}, 5, contents)
	for _, want := range []int{1, 0} {
		r.send(sess, &pb.Request{Read: &pb.Read{Name: "/0"}})
		r.runAside()
		files := r.answerFetches(contents)
		if r.runAside(); files != want || r.open != 0 {
			t.Fatalf("%d files were fetched, and not %d; %d reads are unanswered", files, want, r.open)
		}
	}
}

// P11: the reads that wait are charged only for themselves.
func TestContentsDoNotPileUpAtAShardThatIsBehind(t *testing.T) {
	const files = 200
	contents := make([]byte, 256<<10)
	r, sess := spilledFiles(t, state.ContentsLimits{}, files, contents)
	for i := range files {
		r.send(sess, &pb.Request{Read: &pb.Read{Name: fmt.Sprint("/", i)}})
	}
	r.runAside()
	r.runner.stalled = true
	fetched := 0
	for range 10 {
		fetched += r.answerFetches(contents)
		r.master.Tick(r.now) // which takes the shards' mail and their results
		r.master.Collect(r.now)
	}
	if fetched*len(contents) > 16<<20 {
		t.Errorf("%d files were fetched, and no read was answered", fetched)
	}
	r.runner.stalled = false
	for rounds := 0; r.open > 0; rounds++ {
		if rounds == files {
			t.Fatalf("%d reads are unanswered", r.open)
		}
		r.runAside()
		r.answerFetches(contents)
	}
}

func TestAShardReadsWhatTheKernelHasAndFetchesAllElse(t *testing.T) {
	r := newRig(t, version.Floor)
	r.state = state.NewWith(state.ContentsLimits{})
	cached, reads := map[string]string{}, 0
	r.cached = func(key string, into []byte) bool {
		reads++
		return copy(into, cached[key]) > 0
	}
	r.takeOver()
	sess := r.sessions("p", 1)[0]
	write := func(files map[string]string) {
		var ops []*pb.Op
		for path, contents := range files {
			ops = append(ops, &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: []byte(contents)})
			cached[state.ContentsKey(path)] = contents
		}
		r.must(sess, txn(ops...))
		r.state.TakeChanges()
		r.state.Saved()
	}
	want := func(path, contents string, wantReads, wantFetched int) {
		t.Helper()
		reads = 0
		id := r.send(sess, &pb.Request{Read: &pb.Read{Name: path}})
		r.runAside()
		fetched := r.answerFetches([]byte(contents))
		r.runAside()
		if got := r.replies[id].GetAnswer().GetContents(); string(got) != contents || reads != wantReads || fetched != wantFetched {
			t.Errorf("%s has %.20q after %d reads and %d fetches, want %.20q after %d and %d", path, got, reads, fetched, contents, wantReads, wantFetched)
		}
	}
	large := strings.Repeat("l", 100_000)
	write(map[string]string{"/a": "one", "/b": "two", "/rotten": "six", "/evicted": "ten", "/large": large})
	cached[state.ContentsKey("/rotten")] = "sax"
	delete(cached, state.ContentsKey("/evicted"))
	want("/a", "one", 1, 0)
	want("/a", "one", 0, 0)
	want("/b", "two", 1, 0) // it has the same generation
	want("/rotten", "six", 1, 1)
	want("/evicted", "ten", 1, 1)
	want("/large", large, 0, 1)
	write(map[string]string{"/b": "new"})
	want("/b", "new", 1, 0)
}
