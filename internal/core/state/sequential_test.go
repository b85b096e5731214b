package state

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

var putInQueue = &pb.Op{Kind: pb.Op_CREATE, Path: "/q/", Sequential: true, Parents: true}

func changeOf(ops ...*pb.Op) *pb.Change { return &pb.Change{Txn: &pb.Txn{Ops: ops}} }

func (c *stampedCell) takeInterest(who, in string) {
	c.Apply(0, &pb.Batch{AddedInterests: []*pb.Interest{{Session: c.tokens[who], Name: in, Number: 1}}})
}

func TestContendersForSequentialNamesAreNeverRedone(t *testing.T) {
	c := newStampedCell(t)
	var commands []*pb.Command
	for i := range 50 {
		commands = append(commands, c.prepared("alice", changeOf(slices.Repeat([]*pb.Op{putInQueue}, 1+i%2*11)...)))
	}
	last := ""
	for _, out := range c.log(commands...) {
		if out.Redo || len(out.Reply.Results) == 0 {
			t.Fatalf("%+v", out)
		}
		for _, suffix := range out.Reply.Results {
			if suffix <= last || len(suffix) > pb.MaxSuffix || !c.tree.has("/q/"+suffix) {
				t.Fatalf("%q came after %q", suffix, last)
			}
			last = suffix
		}
	}
}

func TestASequentialNameAvoidsWhatIsTakenOrCached(t *testing.T) {
	c := newStampedCell(t)
	next := func(ahead uint64) string { return fmt.Sprintf("/q/%020d", c.Revision()+ahead) }
	for _, claim := range []func(){
		func() { c.takeInterest("bob", next(1)) },
		func() { c.takeInterest("bob", next(1)+"/") },
		func() { c.must("bob", &pb.Op{Kind: pb.Op_CREATE, Path: next(2)}) },
	} {
		claim()
		claimed := next(1)
		if made := "/q/" + c.must("alice", putInQueue).Results[0]; made <= claimed || made >= next(1) {
			t.Fatalf("made %s, when %s was claimed", made, claimed)
		}
	}
}

func TestACachedAbsenceOfASequentialNameIsInvalidated(t *testing.T) {
	c := newStampedCell(t)
	command := c.prepared("alice", changeOf(putInQueue))
	var path string
	for range 2 { // only the session itself could guess the second
		d, _ := c.draft(c.Session(command.Session), command)
		path = "/q/" + d.results[0]
		c.takeInterest("alice", path)
	}
	if out := c.log(command)[0]; !out.Redo || !slices.Contains(out.Touches, path) {
		t.Fatalf("%s may be cached, but the outcome is %+v", path, out)
	}
}

func TestARepeatedChangeHasTheSameResults(t *testing.T) {
	c := newStampedCell(t)
	add := &pb.Op{Kind: pb.Op_ADD, Path: "/n", Delta: 2}
	before := c.Memory("alice").Principal
	command := c.prepared("alice", changeOf(add, putInQueue, add))
	first := c.log(command)[0].Reply
	c.State = c.reload(t)
	again := c.log(command)[0].Reply
	if !slices.Equal(again.Results, first.Results) || again.Results[2] != "4" || c.Revision() != first.Revision {
		t.Fatalf("first %v, and then %v", first, again)
	}
	if after := c.Memory("alice").Principal; after.Memory < before.Memory+2*pb.MaxSuffix {
		t.Fatalf("remembered results take the weight only from %v to %v", before, after)
	}
}

func TestAdd(t *testing.T) {
	c := newStampedCell(t)
	for _, test := range []struct {
		contents string
		delta    int64
		want     string
	}{
		{"", -1, "-1"}, {"\ufeff +007\r\n", 1, "8"}, {"-1", math.MinInt64 + 1, "-9223372036854775808"},
		{"1", math.MaxInt64, "LIMIT"}, {"-1", math.MinInt64, "LIMIT"},
		{"1.0", 1, "INVALID"}, {"9223372036854775808", -1, "INVALID"}, {strings.Repeat(" ", 257), 1, "INVALID"},
	} {
		c.must("alice", &pb.Op{Kind: pb.Op_WRITE, Path: "/n", Contents: []byte(test.contents)})
		r := c.try("bob", &pb.Op{Kind: pb.Op_ADD, Path: "/n", Delta: test.delta})
		got, left := r.Error.GetCode().String(), test.contents
		if r.Error == nil {
			got, left = r.Results[0], r.Results[0]
		}
		if stored := c.reload(t).Read(&pb.Read{Name: "/n", StatOnly: len(left) > 256}); got != test.want || len(left) <= 256 && string(stored.Contents) != left {
			t.Errorf("%q + %d gave %s, and left %v", test.contents, test.delta, got, stored)
		}
	}
}

func TestAnAddNeedsBothRights(t *testing.T) {
	c := newStampedCell(t)
	add := &pb.Op{Kind: pb.Op_ADD, Path: "/n"}
	for _, acl := range []*pb.ACL{{Read: "*"}, {Write: "*"}} {
		c.must("root", add, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/n", Acl: acl})
		if r := c.try("bob", add); r.Error.GetCode() != pb.Code_PERMISSION {
			t.Errorf("with %v: %v", acl, r)
		}
	}
}
