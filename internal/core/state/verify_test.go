package state

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/tallowmere/bastion/internal/pb"
)

// questions returns all that a master may answer from the state without the log, and all that a replica may save.
func (c *sampleCell) questions() (all []func() any) {
	ask := func(q func() any) { all = append(all, q) }
	ask(func() any { return pb.Encode(c.Leases()) })
	ask(c.saveAllAndLoad)
	for _, of := range sampleNames {
		ask(func() any { return pb.Encode(c.Read(&pb.Read{Name: of})) })
		ask(func() any { return pb.Encode(c.Read(&pb.Read{Name: of, After: "large"})) })
		ask(func() any { return min(len(slices.Collect(c.Interests.Cachers(of))), 2) }) // to tell bob too does no harm
		ask(func() any {
			info, err := c.Locks.Inspect(of)
			return pb.Encode(&pb.Reply{Lock: info, Error: err})
		})
	}
	for _, token := range c.tokens[:3] {
		ask(func() any { return pb.Encode(c.Accounts.Quota(c.Session(token))) })
		for _, of := range []string{"/d/small", "/d/large", "/d/absent"} {
			ask(func() any {
				sess, found := c.Session(token), c.Lookup(of)
				_, err := c.Access.PermitRead(sess, found)
				isTold := slices.Contains(slices.Collect(c.Interests.Sessions(of)), sess)
				return []bool{err == nil, found.HasInterest(sess, 7), found.HasInterest(sess, 6) && !isTold}
			})
		}
	}
	for _, command := range c.commands {
		ask(func() any { return pb.Encode(c.Sessions.PriorReply(c.Session(command.Session), command)) })
		ask(func() any {
			if sess := c.Session(command.Session); sess != nil && c.Locks.Awaited(sess, command.Request) != nil {
				return pb.Encode(sess.Claim(command.Request).Sequencer())
			}
			return nil
		})
	}
	for _, grant := range c.grants {
		ask(func() any { return c.Locks.Check(grant) == nil })
	}
	for _, change := range []*pb.Change{
		{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_DELETE, Path: "/d/large", IfGeneration: new(c.tree.get("/d/large").generation)}}}},
		{Acquire: &pb.Acquire{Path: "/d/new", Create: true}},
	} {
		ask(func() any {
			_, failure := c.Preview(&pb.Command{Session: c.tokens[1], Request: 99, Change: change})
			return failure == nil
		})
	}
	return all
}

// saveAllAndLoad reports whether a replica would next start with the same records. It panics if it would not start.
func (c *sampleCell) saveAllAndLoad() any {
	disk, nodes := maps.Clone(c.disk), newChangeSet()
	for key := range disk {
		if key[0] == kindNode {
			delete(disk, key)
			nodes.markPath(&c.tree, key[1:])
		} else if r := c.record(key); r != nil {
			disk[key] = pb.Encode(r)
		}
	}
	for i := range nodes.nodes {
		c.captureNode(&nodes.nodes[i])
	}
	for r := range (Changes{nodes: nodes.takeNodes()}).Records() {
		disk[string(r.Key)] = r.Value
	}
	if maps.EqualFunc(disk, c.disk, bytes.Equal) {
		return true
	}
	loaded, err := load(disk)
	if err != nil {
		panic(err)
	}
	return loaded.Sum() == c.Sum()
}

// A saboteur alters all that can be reached from a value, one thing at a time.
type saboteur struct {
	seen map[unsafe.Pointer]bool
	try  func(what string)
}

func (s *saboteur) swap(what string, v, other reflect.Value) {
	old := reflect.New(v.Type()).Elem()
	old.Set(v)
	v.Set(other.Convert(v.Type()))
	s.try(what)
	v.Set(old)
}

func (s *saboteur) alter(what string, v reflect.Value) {
	v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem() // unexported fields too
	switch kind := v.Kind(); {
	case v.CanInt():
		s.swap(what, v, reflect.ValueOf(v.Int()^1))
	case v.CanUint():
		s.swap(what, v, reflect.ValueOf(v.Uint()^1))
	case kind == reflect.Bool:
		s.swap(what, v, reflect.ValueOf(!v.Bool()))
	case kind == reflect.String:
		s.swap(what, v, reflect.ValueOf(v.String()[:max(v.Len()-1, 0)]+"m"))
	case kind == reflect.Pointer && !v.IsNil() && !s.seen[v.UnsafePointer()]:
		s.seen[v.UnsafePointer()] = true
		s.alter(what, v.Elem())
	case kind == reflect.Struct && !v.IsZero() && !strings.Contains(v.Type().PkgPath(), "protobuf"):
		for i := range v.NumField() {
			s.alter(what+"."+v.Type().Field(i).Name, v.Field(i))
		}
	case kind == reflect.Slice, kind == reflect.Array:
		for i := range v.Len() {
			if one, isShard := v.Index(i).Interface().(shard); !isShard || one.used > 0 {
				s.alter(what, v.Index(i))
			}
		}
	case kind == reflect.Map:
		s.alterMap(what, v)
	}
}

func (s *saboteur) alterMap(what string, m reflect.Value) {
	for _, key := range m.MapKeys() {
		value := reflect.New(m.Type().Elem()).Elem()
		value.Set(m.MapIndex(key))
		m.SetMapIndex(key, reflect.Value{})
		s.try(what + " dropped")
		inner := saboteur{s.seen, func(what string) {
			m.SetMapIndex(key, value)
			s.try(what)
		}}
		m.SetMapIndex(key, value)
		inner.alter(what, value)
		m.SetMapIndex(key, value)
	}
}

func TestAlteredMemoryIsNeitherServedNorSaved(t *testing.T) {
	c := newSampleCell(t)
	questions := c.questions()
	var right []any
	for _, q := range questions {
		right = append(right, q())
	}
	if err := c.Damage(); err != nil {
		t.Fatal(err)
	}
	// A question that panics has served nothing either.
	isServedWrong := func(i int) bool {
		defer func() { _ = recover() }()
		c.corruption.first = nil
		return !reflect.DeepEqual(questions[i](), right[i]) && c.Damage() == nil
	}
	tries, missed := 0, map[string]bool{}
	s := saboteur{map[unsafe.Pointer]bool{unsafe.Pointer(unusedLane): true}, func(what string) {
		tries++
		for i := range questions {
			if isServedWrong(i) {
				missed[what] = true
			}
		}
	}}
	s.alter("", reflect.ValueOf(c.State).Elem())
	if len(missed) > 0 || tries < 500 {
		t.Errorf("of %d alterations these went unnoticed:\n%s", tries, strings.Join(slices.Sorted(maps.Keys(missed)), "\n"))
	}
}

func TestAlteredPathIsNotTakenForAbsent(t *testing.T) {
	const files = 200
	for i := range files {
		s := New()
		for j := range files {
			s.replace(fmt.Sprintf("/%03d", j), nil, newNode(2, s.Accounts.account("alice")))
		}
		path := fmt.Sprintf("/%03d", i)
		unsafe.Slice(unsafe.StringData(s.tree.nodes.find(path).path()), len(path))[1+i%3] ^= 1 << (i % 7)
		if version := s.Lookup(path).Version(); s.Damage() == nil {
			t.Fatalf("%s is served at version %d", path, version)
		}
	}
}

func TestAlteredContentsAreNeitherServedNorSaved(t *testing.T) {
	for _, size := range []int{10, 1000} {
		for use, f := range map[string]func(*State){
			"served": func(s *State) { s.Read(&pb.Read{Name: "/f"}) },
			"saved":  func(s *State) { s.TakeChanges() },
		} {
			s := New()
			do(s, principals[0], writeOf("/f", size))
			s.tree.get("/f").sharedContents()[7] = '!'
			s.changes.nodes[s.tree.nodes.find("/f").header().change].node.sharedContents()[7] = '!' // small ones are in both places
			if f(s); s.Damage() == nil {
				t.Errorf("altered contents of %d bytes are %s", size, use)
			}
		}
	}
}

// P11: a check that a client could make fail would have the master set its data aside.
func TestNoNameLooksLikeDamage(t *testing.T) {
	c := newSampleCell(t)
	parts := []string{"", "/", "/", "/d", "small", "\x00", strings.Repeat("x", 251), strings.Repeat("x", 255)}
	for range 20_000 {
		var of string
		for range c.rand.IntN(6) {
			of += parts[c.rand.IntN(len(parts))]
		}
		c.Lookup(of)
		c.Read(&pb.Read{Name: "//", After: of})
		c.Read(&pb.Read{Name: "/d/", After: of})
		c.Access.allows(c.Session(c.tokens[1]), of)
		if err := c.Damage(); err != nil {
			t.Fatalf("%q: %v", of, err)
		}
	}
}

func TestEveryPageOfAListingShowsAMissingEntry(t *testing.T) {
	s := New()
	for i := range 3000 {
		s.replace(fmt.Sprintf("/%0255d", i*7%3000), nil, newNode(2, s.Accounts.account("alice")))
	}
	first := s.Read(&pb.Read{Name: "//"})
	second := pb.NextPage("//", first)
	perPage := len(first.Entries)
	longer := &pb.Read{Name: "//", After: second.After + "/x"}
	if got := s.Read(longer).Entries[0].Name; got != fmt.Sprintf("%0255d", perPage) || s.Damage() != nil {
		t.Fatalf("the second page begins with %s: %v", got, s.Damage())
	}
	last := &pb.Read{Name: "//", After: fmt.Sprintf("%0255d", 2990)}
	readPacked := func(r *pb.Read) *pb.Answer {
		a, _ := s.List(s.Lookup("//"), &pb.Read{After: r.After, AtVersion: first.Version}, true)
		return a
	}
	for i, read := range map[int]*pb.Read{0: {Name: "//"}, perPage: second, perPage + 500: second, 2*perPage - 1: second, 2999: last} {
		path := fmt.Sprintf("/%0255d", i)
		var whole *leaf
		s.tree.index.leavesFrom(childAt(path), func(l *leaf) bool {
			whole = l
			return false
		})
		lacking := *whole
		lacking.run, _ = whole.run.with(childEdit{path: path, isGone: true})
		for _, drop := range []func(leafRef) (leafRef, bool){s.tree.index.leaves.ReplaceOrInsert, s.tree.index.leaves.Delete} {
			drop(refTo(&lacking))
			for _, readFrom := range []func(*pb.Read) *pb.Answer{s.Read, readPacked} {
				if readFrom(read); s.Damage() == nil {
					t.Errorf("a page is served without entry %d", i)
				}
				s.corruption.first = nil
			}
		}
		s.tree.index.leaves.ReplaceOrInsert(refTo(whole))
	}
}
