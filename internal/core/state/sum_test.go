package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/bastion/internal/pb"
)

// A sampleCell has a few records of every kind.
type sampleCell struct {
	*randomDriver
	tokens   []uint64
	commands []*pb.Command
	grants   []*pb.Sequencer
}

var sampleNames = []string{"/", "//", "/a", "/d", "/d/", "/d/absent", "/d/large", "/d/leader", "/d/small", "/d/small/", "/d/z", "/acl/staff", "/z/z"}

func newSampleCell(t *testing.T) *sampleCell {
	c := &sampleCell{randomDriver: newRandomDriver(0)}
	c.Apply(0, &pb.Batch{
		Version: c.VersionToPropose(), Cap: &pb.Footprint{Disk: 1 << 30, Memory: 1 << 30}, MemberCaps: []*pb.MemberCap{{Member: 1, Disk: 2, Memory: 3}},
		Inventory: &pb.Inventory{Zones: []*pb.MemberZone{{Member: "r1", Zone: "a"}}, Proxies: []*pb.ListedProxy{{Addr: "p:1", Zone: "b"}}},
		Commands:  []*pb.Command{{Leases: &pb.Leases{Session: 3, Cache: 2, Grace: 1}}},
		Waiting:   []string{"/waiting"},
	})
	run := func(command *pb.Command) Outcome {
		c.request++
		command.Request, command.Invalidated = c.request, c.Touches(command)
		out := c.Apply(0, &pb.Batch{Commands: []*pb.Command{proto.CloneOf(command)}})[0]
		if out.Reply.GetError() != nil {
			t.Fatalf("%v: %v", command, out.Reply.Error)
		}
		if grant := out.Reply.GetGrant(); grant != nil {
			c.grants = append(c.grants, proto.CloneOf(grant))
		}
		c.commands = append(c.commands, command)
		return out
	}
	for _, who := range []*pb.Principal{{Name: "root", Role: pb.Principal_ADMIN}, {Name: "alice"}, {Name: "bob"}, {Name: "carol"}} {
		c.tokens = append(c.tokens, run(&pb.Command{Open: &pb.Open{Principal: who}}).Opened.Token)
	}
	root, alice, carol := c.tokens[0], c.tokens[1], c.tokens[3]
	txn := func(ops ...*pb.Op) *pb.Change { return &pb.Change{Txn: &pb.Txn{Ops: ops}} }
	for _, command := range []*pb.Command{
		{Session: root, Change: txn(
			&pb.Op{Kind: pb.Op_WRITE, Path: "/acl/staff", Parents: true, Contents: []byte("alice\ncarol")},
			&pb.Op{Kind: pb.Op_MKDIR, Path: "/d"},
			&pb.Op{Kind: pb.Op_SET_ACL, Path: "/d", Acl: &pb.ACL{Read: "staff", Write: "staff"}})},
		{Session: root, Change: &pb.Change{Lane: 1, Quota: &pb.Quota{Principal: "alice", Files: 100}}},
		{Session: alice, Change: txn(writeOf("/d/small", 10), writeOf("/d/large", 1000), &pb.Op{Kind: pb.Op_WRITE, Path: "/d/leader", Ephemeral: true})},
		{Session: alice, Change: &pb.Change{Lane: pageLanes, Acquire: &pb.Acquire{Path: "/d/small"}}},
		{Session: root, Change: &pb.Change{Lane: 2, Acquire: &pb.Acquire{Path: "/d/small", Wait: true}}},
		{Session: root, Change: &pb.Change{Lane: 3, Release: 1000, Cancel: true}},
		{Session: carol, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/d/large", LockDelay: 5}}},
		{Session: carol, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/d"}}},
		{Session: carol, Expire: true},
	} {
		run(command)
	}
	for _, token := range c.tokens {
		for _, of := range []string{"/d/small", "/d/absent", "/d/"} {
			c.Apply(0, &pb.Batch{AddedInterests: []*pb.Interest{{Session: token, Name: of, Number: 6}}})
		}
	}
	c.save()
	return c
}

func load(disk map[string][]byte) (*State, error) {
	s := New()
	for _, key := range slices.Sorted(maps.Keys(disk)) {
		if err := s.Restore([]byte(key), disk[key]); err != nil {
			return nil, err
		}
	}
	return s, s.Restored()
}

func TestSumIsTheSameHoweverAReplicaSavesAndRestarts(t *testing.T) {
	for seed := range uint64(20) {
		steady, restarted := NewWith(ContentsLimits{}), newRandomDriver(seed)
		seen := map[uint64]bool{}
		for step := range 1000 {
			b := restarted.batch()
			b.Version = uint32(1 + step/250)
			b.Cap = &pb.Footprint{Disk: uint64(1<<30 + step/100)}
			steady.Apply(0, b)
			restarted.Apply(0, b)
			if restarted.rand.IntN(10) == 0 {
				restarted.State = restarted.reload(t)
			}
			if err := errors.Join(steady.Damage(), restarted.Damage()); err != nil || steady.Sum() != restarted.Sum() {
				t.Fatalf("seed %d: after %v the sums are %x and %x: %v", seed, b, steady.Sum(), restarted.Sum(), err)
			}
			seen[steady.Sum()] = true
		}
		if len(seen) < 900 {
			t.Errorf("seed %d: there were only %d different sums", seed, len(seen))
		}
	}
}

func TestLoadFindsADroppedRecord(t *testing.T) {
	c := newSampleCell(t)
	if _, err := load(c.disk); err != nil {
		t.Fatal(err)
	}
	for key := range c.disk {
		disk := maps.Clone(c.disk)
		delete(disk, key)
		if _, err := load(disk); !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrBadContents) && key != interestLogKey { // which only paces the compaction
			t.Errorf("without %q the load gives %v", key, err)
		}
	}
}

func TestLoadFindsARecordThatIsOutOfDate(t *testing.T) {
	c := newSampleCell(t)
	old := maps.Clone(c.disk)
	do(c.State, principals[0], writeOf("/d/small", 11))
	c.save()
	c.disk[nodeKey("/d/small")] = old[nodeKey("/d/small")]
	if _, err := load(c.disk); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the state loads with an old record: %v", err)
	}
}

// alterEachField calls try with each field of a message altered in turn, those of the messages in it too.
func alterEachField(m protoreflect.Message, try func(protoreflect.FullName)) {
	for i := range m.Descriptor().Fields().Len() {
		f := m.Descriptor().Fields().Get(i)
		had, old := m.Has(f), m.Get(f)
		switch {
		case f.IsList() && f.Message() != nil:
			for i := range old.List().Len() {
				alterEachField(old.List().Get(i).Message(), try)
			}
		case f.Message() != nil && had:
			alterEachField(old.Message(), try)
		case f.IsList():
			list := m.Mutable(f).List()
			list.Append(otherValue(list.NewElement()))
			try(f.FullName())
			list.Truncate(list.Len() - 1)
		case f.Message() == nil:
			m.Set(f, otherValue(old))
			try(f.FullName())
			m.Set(f, old)
		}
	}
}

func otherValue(v protoreflect.Value) protoreflect.Value {
	switch v := v.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!v)
	case uint32:
		return protoreflect.ValueOf(v - 1)
	case uint64:
		return protoreflect.ValueOf(v + 1)
	case int64:
		return protoreflect.ValueOf(v + 1)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(v + 1)
	case string:
		return protoreflect.ValueOf(v + "x")
	}
	return protoreflect.ValueOf(append(bytes.Clone(v.Bytes()), 'x'))
}

// emptyRecord returns the message that a key's value is, or nil if that is no logical record.
func emptyRecord(key string) proto.Message {
	switch {
	case key == cellKey:
		return &pb.CellRecord{}
	case key == waitsKey:
		return &pb.WaitsRecord{}
	case key == inventoryKey:
		return &pb.Inventory{}
	case key[0] == kindSession && len(key) == 1+tokenLen:
		return &pb.SessionRecord{}
	case key[0] == kindInterest && key != interestLogKey:
		return &pb.InterestLogPage{}
	case key[0] == kindNode:
		return &pb.NodeRecord{}
	case key[0] == kindLock && strings.Contains(key, positionSeparator):
		return &pb.ClaimRecord{}
	case key[0] == kindLock:
		return &pb.LockRecord{}
	case key[0] == kindQuota:
		return &pb.Quota{}
	}
	return nil
}

func TestSumCoversEveryField(t *testing.T) {
	c := newSampleCell(t)
	missed := map[protoreflect.FullName]string{}
	for key, value := range c.disk {
		record, disk := emptyRecord(key), maps.Clone(c.disk)
		if record == nil {
			continue
		}
		if err := proto.Unmarshal(value, record); err != nil {
			t.Fatal(err)
		}
		alterEachField(record.ProtoReflect(), func(field protoreflect.FullName) {
			disk[key] = pb.Encode(record.(pb.Message))
			loaded, err := load(disk)
			if err != nil {
				return
			}
			if isIgnored := loaded.record(key) != nil && bytes.Equal(pb.Encode(loaded.record(key)), value); !isIgnored {
				missed[field] = fmt.Sprintf("%q", key)
			}
		})
	}
	delete(missed, "bastion.v1.Error.message") // which may differ between releases
	delete(missed, "bastion.v1.Error.shed")    // which only a proxy sets
	if len(missed) > 0 {
		t.Errorf("the state loads with these fields altered; add them in checksum.go: %v", missed)
	}
}
