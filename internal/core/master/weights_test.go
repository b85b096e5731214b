package master_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// smallDisk is the pool on disk of a cell whose cap is smallCap.
const smallDisk = 8 << 20

var smallCap = state.Footprint{Disk: 12 << 20}

func firstRead(name string) *pb.Request {
	return &pb.Request{Read: &pb.Read{Name: name, Interest: 1, First: true}}
}

// Each of these is sent by every session for every number, and none is applied until all have been sent.
func TestABurstCannotOverfillThePoolForSessions(t *testing.T) {
	for kind, request := range map[string]func(i int) *pb.Request{
		"shared names": func(i int) *pb.Request { return firstRead(longName("/mallory", i)) },
		"errors": func(i int) *pb.Request {
			return txnIn(i, &pb.Op{Kind: pb.Op_CHECK, Path: longName("/mallory", 0), IfInstance: new(uint64(1))})
		},
		"the last lane": func(i int) *pb.Request { return txnIn(pb.MaxLanes-1-i, writeOp("/mallory/f", nil)) },
		"claims":        func(i int) *pb.Request { return sharedClaim(i) },
		"sessions": func(int) *pb.Request {
			return &pb.Request{Open: &pb.Open{Principal: &pb.Principal{Name: "mallory"}}}
		},
	} {
		const sessions = 100
		c := newSmallCell(t, sessions)
		c.master.SetSpace(master.Space{Cap: smallCap})
		for i := range 120 {
			for session := range sessions {
				c.send(fmt.Sprint("m", session), request(i))
			}
		}
		c.advance(100 * time.Millisecond)
		if size := c.state.Size(); size.SessionDisk > smallDisk*3/4 || size.SessionMemory > smallMemory*3/4 {
			t.Errorf("with %s, one principal took %d bytes of disk and %d of memory", kind, size.SessionDisk, size.SessionMemory)
		}
		c.expect("as alice b\nadvance 10ms\nb watch /alice/f\nadvance 10ms", "b: event /alice/f: not found")
	}
}

// Writes go on in the lanes that a session has, and each that fails leaves its error there.
func TestErrorsInOldLanesCannotOverfillThePoolForSessions(t *testing.T) {
	const sessions = 20
	c := newSmallCell(t, sessions)
	for i := range sessions {
		c.call(fmt.Sprint("m", i), txnIn(pb.MaxLanes-1, writeOp("/mallory/f", nil)))
	}
	failing := &pb.Op{Kind: pb.Op_CHECK, Path: "/mallory/" + strings.Repeat("x", 119), IfInstance: new(uint64(1))}
	var last *pb.Reply
	for i := range sessions {
		for lane := range pb.MaxLanes {
			if r := c.call(fmt.Sprint("m", i), txnIn(lane, failing)); lane == 0 {
				last = r
			}
		}
	}
	if used := c.state.Size().SessionMemory; used > smallMemory*7/8 || last.GetError().GetCode() != pb.Code_GONE {
		t.Errorf("one principal took %d bytes of %d, and was last told %v", used, smallMemory, last)
	}
	if r := c.call("m0", txnIn(0, writeOp("/mallory/f", nil))); r == nil || r.Error != nil {
		t.Errorf("its next write got %v", r)
	}
}

func TestAnInterestIsRemovedInTheLogOnlyOnce(t *testing.T) {
	c := newTenants(t, 0)
	name := longName("/absent", 0)
	c.call("n", firstRead(name))
	before := c.logged
	request := &pb.Request{}
	for number := range uint64(pb.MaxForgets) {
		request.Forgets = append(request.Forgets, &pb.Forget{Name: name, Interest: number + 1})
	}
	if r := c.call("n", request); r == nil || r.Error != nil || c.logged-before > 2*len(name) || c.state.Size().Interests > 0 {
		t.Errorf("the removal got %v, logged %d bytes and left %d interests", r, c.logged-before, c.state.Size().Interests)
	}
}

func TestInterestsWaitForTheDisksToo(t *testing.T) {
	c := newTenants(t, 1)
	c.master.SetSpace(master.Space{Limited: true, Writable: 1 << 20})
	before := c.logged
	for i := range 5000 {
		c.call("m0", firstRead(longName("/mallory", i)))
	}
	if logged := c.logged - before; logged > 2<<20 {
		t.Errorf("with room for 1 MiB, reads put %d bytes in the log in no time", logged)
	}
	c.expect("a watch /alice/f", "a: event /alice/f: not found")
	c.advance(time.Second)
	if r := c.call("m0", firstRead("/mallory/later")); !r.GetAnswer().GetCacheable() {
		t.Errorf("a second later, a read got %v", r)
	}
}

// The fleet of lab/workloads/tallowmere.yaml, were every session to do all that any does, on the disks of docs/deploying.md.
func TestTheMainJobFitsTheAdvisedReplicas(t *testing.T) {
	const sessions, names, disk, memory = 90_000, 250_000, 13_000_000_000, 4 << 30
	c := newTenants(t, 1)
	path := func(i int) string { return fmt.Sprintf("/mallory/%055d", i) }
	for i := range 13 {
		c.call("m0", firstRead(path(i)))
	}
	for lane := range 4 {
		c.call("m0", &pb.Request{Change: &pb.Change{Lane: uint32(lane), Acquire: &pb.Acquire{Path: path(0), Create: true}}})
	}
	each := c.state.Memory("mallory").Principal
	all := state.Weight{Disk: sessions * each.Disk, Memory: sessions*each.Memory + names*(96+64)}
	if !master.FitsByDefault(all, state.Footprint{Disk: disk / 4, Memory: memory / 8}) {
		t.Errorf("a session weighs %+v", each)
	}
}

// The same for lab/workloads/million.yaml, whose sessions each have an ephemeral file and 13 interests.
func TestAMillionSessionsFitTheAdvisedReplicas(t *testing.T) {
	const sessions, names, disk, memory = 1_000_000, 250_000, 48_000_000_000, 8 << 30
	c := newTenants(t, 1)
	for i := range 13 {
		c.call("m0", firstRead(fmt.Sprintf("/mallory/%036d", i)))
	}
	c.call("m0", txnIn(1, writeOp("/mallory/f", nil)))
	each := c.state.Memory("mallory").Principal
	each.Memory -= 13 * (100 + 3*45) // the names are in memory only once
	all := state.Weight{Disk: sessions * each.Disk, Memory: sessions*each.Memory + names*(100+3*45)}
	if !master.FitsByDefault(all, state.Footprint{Disk: disk / 4, Memory: memory / 8}) {
		t.Errorf("a session weighs %+v", each)
	}
}
