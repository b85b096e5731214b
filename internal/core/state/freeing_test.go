package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// A fullCell has nodes of every kind, of two principals whose names differ in length.
type fullCell struct {
	root  *zkConn
	conns []*zkConn
	rand  *rand.Rand
	files []string           // the cell's paths of ordinary files
	nodes []string           // ZooKeeper's paths of its own
	owner map[string]*zkConn // of each that is ephemeral
}

func newFullCell(t *testing.T, seed uint64) *fullCell {
	f := &fullCell{root: newZKCellAt(t, FreeingVersion), rand: rand.New(rand.NewPCG(seed, 0)), owner: map[string]*zkConn{}}
	for _, principal := range []string{"a", "a-much-longer-name"} {
		f.conns = append(f.conns, f.root.open(&pb.Principal{Name: principal}).reconnect())
	}
	for i := range 40 {
		c, contents := f.anybody(), bytes.Repeat([]byte("7"), []int{0, 5, inlineBytes, inlineBytes + 1, 1000}[f.rand.IntN(5)])
		file := &pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprint("/files/", i), Contents: contents, Parents: true, Ephemeral: i%3 == 0}
		if err := c.native(file); err != nil {
			t.Fatal(err)
		}
		parent := zkMake(fmt.Sprint("/", i), []pb.ZKOp_Mode{pb.ZKOp_PERSISTENT, pb.ZKOp_CONTAINER}[i%2])
		child := zkMake(parent.Path+"/child", []pb.ZKOp_Mode{pb.ZKOp_EPHEMERAL, pb.ZKOp_PERSISTENT, pb.ZKOp_PERSISTENT_WITH_TTL}[i%3])
		child.Data = contents
		if child.Mode == pb.ZKOp_PERSISTENT_WITH_TTL {
			child.Ttl = 1 << 30
		}
		f.anybody().want("OK", f.anybody().write(parent)...)
		c.want("OK", c.write(child)...)
		f.files, f.nodes = append(f.files, file.Path), append(f.nodes, child.Path)
		if file.Ephemeral {
			f.owner[file.Path] = c
		}
	}
	return f
}

func (f *fullCell) anybody() *zkConn { return f.conns[f.rand.IntN(len(f.conns))] }

// noLarger returns contents that are no larger than those at one of the cell's paths.
func (f *fullCell) noLarger(path string) []byte {
	size := f.root.tree.get(path).size()
	return bytes.Repeat([]byte("1"), min(size, []int{size, size, inlineBytes, 200, 10, 0}[f.rand.IntN(6)]))
}

// free makes one change that only frees, and fails the test if that is refused.
func (f *fullCell) free(t *testing.T) {
	i, c := f.rand.IntN(len(f.files)), f.anybody()
	file, node := f.files[i], f.nodes[i]
	if f.owner[file] != nil {
		c = f.owner[file]
	}
	var err *pb.Error
	switch kind := f.rand.IntN(10); {
	case kind < 4 && c.tree.has(file):
		err = c.native(&pb.Op{Kind: pb.Op_WRITE, Path: file, Contents: f.noLarger(file)})
	case kind == 4 && c.tree.has(file):
		err = c.native(&pb.Op{Kind: pb.Op_DELETE, Path: file})
	case kind == 5 && c.tree.has(testMount+node):
		c.want("OK", c.write(zkRemove(node))...)
	case kind > 5 && c.tree.has(testMount+node):
		c.want("OK", c.write(zkSet(node, f.noLarger(testMount+node)))...)
	}
	if err != nil {
		t.Fatalf("%s: %v", file, err)
	}
}

func (c *zkConn) expiry() *pb.Command {
	command := &pb.Command{Session: c.token, Expire: true}
	command.Invalidated = slices.Clone(c.Touches(command))
	return command
}

func TestNoBoundOnSpaceRefusesAChangeThatOnlyFrees(t *testing.T) {
	bounds := map[string]func(f *fullCell, used Footprint){
		"at the disk's cap":   func(f *fullCell, used Footprint) { f.root.cap = &pb.Footprint{Disk: uint64(used.Disk)} },
		"at the memory's cap": func(f *fullCell, used Footprint) { f.root.cap = &pb.Footprint{Memory: uint64(used.Memory) * 2 / 3} },
		"far over either cap": func(f *fullCell, _ Footprint) { f.root.cap = &pb.Footprint{Disk: 1, Memory: 1} },
		"over a quota of each": func(f *fullCell, _ Footprint) {
			f.root.log(f.root.command(&pb.Change{Lane: 1, Quota: &pb.Quota{Principal: pb.Everyone, Bytes: 1, Files: 1}}))
		},
	}
	for name, bound := range bounds {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				f := newFullCell(t, seed)
				full := f.root.Size().Footprint
				bound(f, full)
				for range 150 {
					f.free(t)
					used, leeway := f.root.Size().Footprint, optionalBytes*len(f.nodes)
					if f.root.cap.GetDisk() != 0 && used.Disk > full.Disk+leeway || f.root.cap.GetMemory() != 0 && used.Memory > full.Memory+leeway {
						t.Fatalf("seed %d: the footprint has grown from %v to %v", seed, full, used)
					}
				}
				f.root.reloadZK(t)
				for i, c := range f.conns {
					end := []*pb.Command{c.expiry(), c.command(&pb.Change{Lane: 1, Close: true, Fingerprint: c.attachment})}[i]
					if out := c.log(end); out.Ended == nil {
						t.Fatalf("seed %d: the session has not ended: %+v", seed, out)
					}
				}
			}
		})
	}
}

// Otherwise a principal could fill the cell with files that are just too large for memory, and then shrink them all.
func TestContentsThatShrinkOverTheCapStayOutOfMemory(t *testing.T) {
	c := newZKCellAt(t, FreeingVersion)
	put := func(contents string) *node {
		t.Helper()
		if err := c.native(&pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: []byte(contents)}); err != nil {
			t.Fatal(err)
		}
		return c.tree.get("/f")
	}
	put(strings.Repeat("x", inlineBytes+1))
	c.cap = &pb.Footprint{Memory: 1}
	if n := put(strings.Repeat("x", inlineBytes)); !n.isExternal() || n.size() != inlineBytes {
		t.Errorf("the node is %+v", n)
	}
	c.cap = nil
	if n := put("small"); n.isShrunk() || n.isExternal() {
		t.Errorf("with room, the node is %+v", n)
	}
}

func TestCounterThatShrinksOverTheCapStaysOutOfMemoryAndCounts(t *testing.T) {
	for contents, want := range map[string]string{
		"41":                                "42",
		fmt.Sprintf("%40d", 41):             "42",
		fmt.Sprintf("%0*d", inlineBytes, 7): "8",
		strings.Repeat("\t \n", 80) + "-9":  "-8",
		strings.Repeat(" ", 100):            "1",
	} {
		c := newZKCellAt(t, FreeingVersion)
		do := func(op *pb.Op) *node {
			t.Helper()
			op.Path = "/f"
			if err := c.native(op); err != nil {
				t.Fatalf("with %q: %v", contents, err)
			}
			return c.tree.get("/f")
		}
		do(&pb.Op{Kind: pb.Op_WRITE, Contents: make([]byte, inlineBytes+1)})
		c.cap = &pb.Footprint{Memory: 1}
		memory := c.Size().Footprint.Memory
		if n := do(&pb.Op{Kind: pb.Op_WRITE, Contents: []byte(contents)}); !n.isExternal() || n.contents != contents {
			t.Errorf("the node is %+v", n)
		}
		if n := do(&pb.Op{Kind: pb.Op_SET_ACL, Acl: &pb.ACL{}}); n.listingVersion() != n.aclGeneration {
			t.Errorf("its listing is of version %d, and its ACL of %d", n.listingVersion(), n.aclGeneration)
		}
		c.reloadZK(t)
		if n := do(&pb.Op{Kind: pb.Op_ADD, Delta: 1}); n.contents != want || c.Size().Footprint.Memory > memory {
			t.Errorf("%q and 1 make %q, in %d bytes more", contents, n.contents, c.Size().Footprint.Memory-memory)
		}
		if n := do(&pb.Op{Kind: pb.Op_WRITE, Contents: []byte("x")}); n.hasNumber() || n.listing != n.aclGeneration {
			t.Errorf("with no number, the node is %+v", n)
		}
	}
}

func TestSessionThatACapKeptFromEndingEndsOnceTheVersionHasRisen(t *testing.T) {
	root := newZKCellAt(t, FreeingVersion-1)
	holder := root.open(&pb.Principal{Name: "holder"}).reconnect()
	holder.want("OK OK", holder.write(zkMake("/lock", pb.ZKOp_CONTAINER), zkMake("/lock/held", pb.ZKOp_EPHEMERAL))...)
	root.cap = &pb.Footprint{Disk: 1}
	if out := root.log(holder.expiry()); out.Ending == nil {
		t.Fatalf("an old entry has a new result: %+v", out)
	}
	root.version = FreeingVersion
	if out := root.log(holder.expiry()); out.Ended == nil || root.tree.has(testMount+"/lock/held") {
		t.Errorf("the lock is still held: %+v", out)
	}
}

func TestLaneWithNoMemoryForgetsLongResultsAndSaysSo(t *testing.T) {
	c := newZKCellAt(t, FreeingVersion)
	var deletions []*pb.ZKOp
	for i := range 100 {
		c.want("OK", c.write(zkMake(fmt.Sprint("/", i), pb.ZKOp_PERSISTENT))...)
		deletions = append(deletions, zkRemove(fmt.Sprint("/", i)))
	}
	before := c.MemoryOf(c.Session(c.token)).Principal
	command := c.command(&pb.Change{Zk: c.call(zkMulti(deletions...)...)})
	command.BriefError = true
	c.want(strings.TrimSpace(strings.Repeat("OK ", len(deletions))), c.results(c.log(command).Reply)...)
	if after := c.MemoryOf(c.Session(c.token)).Principal; after.Memory > before.Memory {
		t.Errorf("the session has grown from %v to %v", before, after)
	}
	if again := c.log(command).Reply; again.Error.GetCode() != pb.Code_UNKNOWN_OUTCOME {
		t.Errorf("the repeat has %v", again)
	}
	c.reloadZK(t)
	c.want("OK", c.write(zkMake("/after", pb.ZKOp_PERSISTENT))...)
}
