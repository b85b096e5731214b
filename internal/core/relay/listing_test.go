package relay

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func members(from, to int) (entries []*pb.DirEntry) {
	for i := from; i < to; i++ {
		entries = append(entries, &pb.DirEntry{Name: fmt.Sprintf("member-%05d", i), Ephemeral: true})
	}
	return entries
}

// list has the master answer a client's listing, and returns what the client is sent.
func (w *recorder) list(read *pb.Read, version uint64, entries []*pb.DirEntry) *pb.Answer {
	read.Name, read.Interest = "/group/", 1
	w.ask(0, &pb.Request{Id: 1, Read: read})
	w.callers()
	reply := &pb.Reply{Answer: &pb.Answer{Version: version, Cacheable: true, Entries: entries}}
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: reply, Clients: []uint64{0}, Ids: []uint64{1}}}})
	return w.answers[len(w.answers)-1]
}

func TestListingTravelsInProportionToTheChange(t *testing.T) {
	w := newRecorder(1)
	w.announce("r1", 1)
	at := func(version uint64) []*pb.DirEntry { return members(0, 4999+int(version)) }
	w.list(&pb.Read{}, 1, at(1))
	for version := uint64(2); version < 200; version++ {
		known := max(version-min(version, 3), 1)
		a := w.list(&pb.Read{Known: known, AcceptsEdits: true}, version, at(version))
		got, _ := pb.EditListing(at(known), a.Edits)
		if a.SizeVT() > 100 || !a.Cacheable || !slices.EqualFunc(got, at(version), func(a, b *pb.DirEntry) bool { return a.Name == b.Name }) {
			t.Fatalf("from version %d to %d the client was sent %d bytes, which give %d entries", known, version, a.SizeVT(), len(got))
		}
	}
	// An answer may be older than the newest that the proxy has seen.
	if a := w.list(&pb.Read{Known: 196, AcceptsEdits: true}, 197, at(197)); len(a.Edits) != 1 {
		t.Errorf("one step was given as %d edits", len(a.Edits))
	}
}

func TestListingTravelsWholeWhenEditsWillNotDo(t *testing.T) {
	for why, test := range map[string]struct {
		read *pb.Read
		next []*pb.DirEntry
	}{
		"the client accepts none":      {&pb.Read{Known: 1}, members(0, 101)},
		"its version was never here":   {&pb.Read{Known: 2, AcceptsEdits: true}, members(0, 101)},
		"it asks for a later page":     {&pb.Read{Known: 1, AcceptsEdits: true, After: "m"}, members(0, 101)},
		"most of the members are new":  {&pb.Read{Known: 1, AcceptsEdits: true}, members(90, 200)},
		"the directory is nearly bare": {&pb.Read{Known: 1, AcceptsEdits: true}, members(0, 2)},
	} {
		w := newRecorder(1)
		w.announce("r1", 1)
		w.list(&pb.Read{}, 1, members(0, 100))
		if a := w.list(test.read, 3, test.next); len(a.Edits) > 0 || len(a.Entries) != len(test.next) {
			t.Errorf("%s, yet it was sent %d edits and %d entries", why, len(a.Edits), len(a.Entries))
		}
	}
}

// A1: a caller may claim to know any version, and may have had no right to those between it and the present one.
func TestEditsNameOnlyEntriesOfTheListingThatTheyLeadTo(t *testing.T) {
	w := newRecorder(1)
	w.announce("r1", 1)
	w.list(&pb.Read{}, 1, members(0, 100))
	w.list(&pb.Read{}, 2, append(members(0, 101), &pb.DirEntry{Name: "secret"}))
	a := w.list(&pb.Read{Known: 1, AcceptsEdits: true}, 3, members(0, 101))
	if strings.Contains(a.String(), "secret") {
		t.Errorf("the answer names an entry that is gone: %v", a)
	}
	if got, _ := pb.EditListing(members(0, 100), a.Edits); !slices.EqualFunc(got, members(0, 101), func(a, b *pb.DirEntry) bool { return a.Name == b.Name }) {
		t.Errorf("the edits %v give %d entries", a.Edits, len(got))
	}
	// Other clients are sent the same steps.
	if a := w.list(&pb.Read{Known: 1, AcceptsEdits: true}, 2, append(members(0, 101), &pb.DirEntry{Name: "secret"})); !strings.Contains(a.String(), "secret") {
		t.Errorf("the edits to a version that has the entry are %v", a)
	}
}
