//go:build linux

package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tallowmere/bastion"
)

// A directory is the model of /shared, whose files are named 0, 1 and 2.
type directory struct {
	files    [3]version
	revision uint64
}

// A version is one state of a file. The zero version is absent.
type version struct {
	data                 string
	instance, generation uint64
}

// A step is one call with its answer.
type step struct {
	verb     string
	file     int
	data     string
	guard    uint64 // the generation that swap expects
	err      error
	revision uint64
	saw      version
	listed   [3]bool
}

func sharedPath(file int) string { return fmt.Sprint("/shared/", file) }

// shareDirectory tests P4: three writers and five caching readers share one
// directory, and Porcupine must find one order that explains every answer.
func (l *load) shareDirectory() {
	var history record[porcupine.Operation]
	var readers []*bastion.Client
	for id := range 8 {
		client, verbs, rest := l.dial(), []string{"read", "read", "stat", "list"}, 20*time.Millisecond
		if id == 0 {
			got(client.Mkdir(within(l.t, waitLimit), "/shared")).ok(l.t)
		}
		if id < 3 {
			verbs, rest = []string{"write", "create", "swap", "delete", "move", "fetch", "read", "list"}, 40*time.Millisecond
		} else {
			readers = append(readers, client)
		}
		var known [3]uint64
		l.repeat("sharer", rest, func(ctx context.Context) error {
			file, began := rand.N(3), l.now()
			s := step{verb: verbs[rand.N(len(verbs))], file: file, data: fmt.Sprint(id, "@", began), guard: known[file]}
			if s.do(ctx, client); errors.Is(s.err, bastion.ErrJeopardy) {
				return nil
			}
			history.add(porcupine.Operation{ClientId: id, Input: s, Call: int64(began), Return: int64(l.now())})
			known[file] = max(s.revision, s.saw.generation)
			if !isAny(s.err, nil, bastion.ErrNotFound, bastion.ErrExists, bastion.ErrConflict) {
				return fmt.Errorf("%s: %w", s.verb, s.err)
			}
			return nil
		})
	}
	countHits := func() (hits uint64) {
		for _, r := range readers {
			hits += r.Stats().Hits
		}
		return hits
	}
	// These names are mostly busy (C9), so hits come in a few bursts, and a brief load may meet none. It then goes on, writers and all.
	l.isLongEnough = func() bool { return countHits() > 0 || history.len() >= 3000 }
	l.judge("P4 fresh", func(_ context.Context, t *testing.T, _ *bastion.Client) {
		hits := countHits()
		if hits == 0 {
			t.Error("no read came from a cache")
		}
		for model, piece := range pieces(history.entries, 2000) {
			judgeLinearizable(t, model, piece)
		}
		t.Logf("%d operations, %d cache hits", len(history.entries), hits)
	})
}

func (s *step) do(ctx context.Context, c *bastion.Client) {
	path, data := sharedPath(s.file), []byte(s.data)
	var f bastion.File
	switch s.verb {
	case "write":
		s.revision, s.err = c.Write(ctx, path, data)
	case "create":
		s.revision, s.err = c.Create(ctx, path, data)
	case "swap":
		s.revision, s.err = c.Write(ctx, path, data, bastion.IfGeneration(s.guard))
	case "delete":
		s.revision, s.err = c.Delete(ctx, path)
	case "move": // the step that can fail comes last, so that there is something to undo
		s.revision, s.err = c.Commit(ctx, bastion.OpWrite(sharedPath((s.file+1)%3), data), bastion.OpDelete(path))
	case "read":
		f, s.err = c.Read(ctx, path)
	case "fetch":
		f, s.err = c.Fetch(ctx, path)
	case "stat":
		f.Stat, s.err = c.Stat(ctx, path)
	case "list":
		var listing bastion.Listing
		listing, s.err = c.List(ctx, "/shared")
		for _, name := range listing.Names() {
			i, _ := strconv.Atoi(name)
			s.listed[i] = true
		}
	}
	s.saw = version{f.Data, f.Instance, f.Generation}
}

// apply says whether s could have had its answer in state d, and what it leaves.
func (d directory) apply(s step) (bool, directory) {
	f := d.files[s.file]
	exists := f != version{}
	switch {
	case s.verb == "list":
		for i, f := range d.files {
			if s.listed[i] != (f != version{}) {
				return false, d
			}
		}
		return s.err == nil, d
	case s.verb == "create" && exists:
		return errors.Is(s.err, bastion.ErrExists), d
	case s.verb == "swap" && s.guard != f.generation:
		return errors.Is(s.err, bastion.ErrConflict), d
	case s.verb == "write" || s.verb == "create" || s.verb == "swap":
		d.write(s.file, s)
	case !exists:
		return errors.Is(s.err, bastion.ErrNotFound), d
	case s.verb == "move":
		d.write((s.file+1)%3, s)
		d.files[s.file] = version{}
	case s.verb == "delete":
		d.files[s.file] = version{}
	case s.verb == "stat":
		return s.saw == version{"", f.instance, f.generation}, d
	default:
		return s.saw == f, d
	}
	return s.err == nil && s.revision > d.revision, directory{d.files, s.revision}
}

func (d *directory) write(file int, s step) {
	f := &d.files[file]
	if f.instance == 0 {
		f.instance = s.revision
	}
	f.data, f.generation = s.data, s.revision
}

var directoryModel = porcupine.Model{
	Init:              func() any { return directory{} },
	Step:              func(state, input, _ any) (bool, any) { return state.(directory).apply(input.(step)) },
	DescribeOperation: func(input, _ any) string { return fmt.Sprintf("%+v", input) },
}

// pieces splits a history for Porcupine, whose memory grows with the square of the length, and gives the model for each piece.
// A piece ends only when no call is under way, so all of it comes before the next. And it can leave
// only one state, since its changes must take effect in the order of their revisions.
func pieces(history []porcupine.Operation, least int) iter.Seq2[porcupine.Model, []porcupine.Operation] {
	slices.SortFunc(history, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	return func(yield func(porcupine.Model, []porcupine.Operation) bool) {
		for d, rest := (directory{}), history; len(rest) > 0; {
			n, busyUntil := 0, int64(0)
			for ; n < len(rest) && (n < least || rest[n].Call <= busyUntil); n++ {
				busyUntil = max(busyUntil, rest[n].Return)
			}
			model, initial := directoryModel, d
			model.Init = func() any { return initial }
			if !yield(model, rest[:n]) {
				return
			}
			d, rest = d.after(rest[:n]), rest[n:]
		}
	}
}

// Two writes overlap, and a read comes at any time and sees either, or neither.
func TestPiecesGetTheVerdictOfTheWhole(t *testing.T) {
	verdicts := map[bool]int{}
	for _, saw := range []version{{}, {"a", 1, 1}, {"b", 1, 2}} {
		for at := range int64(12) {
			read := step{verb: "read", saw: saw}
			if saw == (version{}) {
				read.err = bastion.ErrNotFound
			}
			history := []porcupine.Operation{
				{Input: step{verb: "write", data: "b", revision: 2}, Call: 3, Return: 6},
				{Input: step{verb: "write", data: "a", revision: 1}, Call: 4, Return: 8},
				{Input: read, Call: at, Return: at + 1},
			}
			whole, each := porcupine.CheckOperations(directoryModel, history), true
			for model, piece := range pieces(history, 1) {
				each = each && porcupine.CheckOperations(model, piece)
			}
			equal(t, fmt.Sprint("the verdict on a read of ", saw, " at ", at), each, whole)
			verdicts[whole]++
		}
	}
	equal(t, "the number of different verdicts", len(verdicts), 2)
}

// after returns the state that a linearizable history leaves.
func (d directory) after(history []porcupine.Operation) directory {
	var changes []step
	for _, op := range history {
		if s := op.Input.(step); s.err == nil && s.revision > 0 {
			changes = append(changes, s)
		}
	}
	slices.SortFunc(changes, func(a, b step) int { return cmp.Compare(a.revision, b.revision) })
	for _, s := range changes {
		_, d = d.apply(s)
	}
	return d
}

func judgeLinearizable(t *testing.T, model porcupine.Model, history []porcupine.Operation) {
	result, info := porcupine.CheckOperationsVerbose(model, history, waitLimit)
	if result == porcupine.Ok {
		return
	}
	t.Errorf("Porcupine's verdict is %s", result) // first, in case the drawing fails
	page := got(os.CreateTemp("", "bastion-history-*.html")).ok(t)
	defer page.Close()
	must(t, porcupine.Visualize(model, info, page))
	t.Logf("the history is drawn in %s", page.Name())
}
