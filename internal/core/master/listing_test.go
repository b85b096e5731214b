package master_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A pager is a rig with a directory of two pages, of which a session has read the first.
type pager struct {
	*rig
	session uint64
	first   *pb.Answer
}

func newPager(t *testing.T) *pager {
	r := newRig(t, version.Cell.Newest)
	p := &pager{rig: r, session: r.sessions("root", 1)[0]}
	p.must(p.session, txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/acl/team", Parents: true}))
	p.create("/d", 0, 1100)
	p.must(p.session, txn(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/d", Acl: &pb.ACL{Read: "team"}}))
	p.first = p.read(&pb.Read{Name: "/d/"})
	p.must(p.session, txn(&pb.Op{Kind: pb.Op_CREATE, Path: "/d/later"}))
	return p
}

func (p *pager) create(dir string, from, to int) {
	var ops []*pb.Op
	for i := from; i < to; i++ {
		ops = append(ops, &pb.Op{Kind: pb.Op_CREATE, Path: fmt.Sprintf("%s/%0255d", dir, i), Parents: true})
	}
	for some := range slices.Chunk(ops, pb.MaxOps) {
		p.must(p.session, txn(some...))
	}
}

func (p *pager) read(read *pb.Read) *pb.Answer {
	id := p.send(p.session, &pb.Request{Read: read})
	p.finish()
	return p.replies[id].Answer
}

func (p *pager) secondPage(interest uint64) *pb.Answer {
	return p.read(&pb.Read{Name: "/d/", After: p.first.Entries[len(p.first.Entries)-1].Name, AtVersion: p.first.Version, Interest: interest})
}

func TestALaterPageHasTheVersionOfTheFirst(t *testing.T) {
	p := newPager(t)
	p.create("/other", 0, 8200)
	p.takeOver()
	second := p.secondPage(0)
	if children := len(p.first.Entries) + len(second.Entries); second.Version != p.first.Version || children != 1100 {
		t.Errorf("the pages have versions %d and %d, and %d children", p.first.Version, second.Version, children)
	}
	if p.secondPage(1).Version == p.first.Version {
		t.Error("a read that may be cached was given an old version")
	}
}

func TestAnOldVersionOfAListingIsGivenUp(t *testing.T) {
	for when, change := range map[string]func(*pager){
		"its ACL has changed": func(p *pager) {
			p.must(p.session, txn(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/d", Acl: &pb.ACL{Read: pb.Everyone}}))
		},
		"its readers' list has changed": func(p *pager) {
			p.must(p.session, txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/acl/team", Contents: []byte("mallory\n")}))
		},
		"too many children have come": func(p *pager) { p.create("/d", 1100, 18000) },
	} {
		p := newPager(t)
		change(p)
		if p.secondPage(0).Version == p.first.Version {
			t.Errorf("the old version is still given after %s", when)
		}
	}
}

func TestChangesGoOnlyThroughAProxyThatKnowsOfThem(t *testing.T) {
	p := newPager(t)
	if a := p.read(&pb.Read{Name: "/d/", Known: p.first.Version, Packed: true}); a.Listing != nil {
		t.Error("an older proxy was sent changes")
	}
}

func TestANewMasterGivesEachCallerItsOwnChanges(t *testing.T) {
	p := newPager(t)
	second := p.read(&pb.Read{Name: "/d/"}).Version
	p.must(p.session, txn(&pb.Op{Kind: pb.Op_MKDIR, Path: "/d/z"}))
	p.takeOver()
	want := map[uint64]string{}
	for known, changes := range map[uint64]string{p.first.Version: "\x01\x05later\x03\x01z", second: "\x03\x01z"} {
		id := p.send(p.session, &pb.Request{Read: &pb.Read{Name: "/d/", Known: known, Packed: true}})
		p.calls[id].Packed = true
		want[id] = changes
	}
	p.finish()
	for id, changes := range want {
		if got := p.replies[id].Answer.Listing; string(got.Changes) != changes || len(got.Page) > 0 {
			t.Errorf("got %q and a page of %d bytes, want only %q", got.Changes, len(got.Page), changes)
		}
	}
}
