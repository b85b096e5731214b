package zkimport

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var open = zk.WorldACL(zk.PermAll)

func randomTree(r *rand.Rand, ctime int64) *Tree {
	t := &Tree{servers: fmt.Sprint("zk", ctime), nodes: []*node{{path: "/"}}}
	for i := 0; i < len(t.nodes); i++ {
		n := t.nodes[i]
		n.data = [][]byte{nil, {}, []byte("x"), []byte("y")}[r.IntN(4)]
		n.acl = [][]zk.ACL{open, open, zk.DigestACL(zk.PermAll, "alice", "a"), zk.DigestACL(zk.PermRead, "bob", "b")}[r.IntN(4)]
		n.stat = &zk.Stat{Ctime: ctime, Mtime: ctime, Version: r.Int32N(2), Aversion: r.Int32N(2), Cversion: 2 * r.Int32N(3)}
		for _, child := range []string{"a", "b", "n-0000000000"} {
			if strings.Count(n.path, "/") < 3 && r.IntN(2) == 0 {
				t.nodes = append(t.nodes, &node{path: path.Join(n.path, child)})
				n.stat.NumChildren++
				n.stat.Cversion++
			}
		}
	}
	return t
}

func (e *existing) cversion() int32 { return 2*(e.zk.Created-int32(e.zk.Awaited)) - e.zk.Children }

// Each import is stopped after every node, and run again.
func TestImportsOfRandomTreesOverOthers(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		mount := fmt.Sprint("/", seed)
		root := mount + []string{"", "/app"}[r.IntN(2)]
		survey := func() *Destination { return must(Survey(t.Context(), c, mount, root, func(int) {})) }
		for i, o := range []transfer.Options{{}, {Overwrite: r.IntN(3) > 0, IgnoreACLs: r.IntN(3) == 0}} {
			source, first := randomTree(r, int64(1000+i)), survey()
			txns, err := source.Plan(first, o)
			if errors.Is(err, bastion.ErrExists) && i > 0 && !o.Overwrite {
				continue
			}
			must(0, err)
			before := first
			for runs := 0; len(txns) > 0; runs++ {
				if runs > len(source.nodes) {
					t.Fatalf("%s, %+v: it does not end", root, o)
				}
				must(transfer.Commit(t.Context(), c, txns[0].Ops[:min(runs+1, 2)])) // each run begins with the root
				after := survey()
				checkStep(t, before, after, o)
				txns = must(source.Plan(after, o))
				before = after
			}
			checkCopy(t, source, first, before, o)
		}
	}
}

func checkStep(t *testing.T, before, after *Destination, o transfer.Options) {
	follows := func(old, now int32, isSame bool) bool { return now > old || now == old && isSame }
	for at, old := range before.nodes {
		now := after.nodes[at]
		sameData, sameACL := old.stat.Size+now.stat.Size == 0 || old.stat.Checksum == now.stat.Checksum, bytes.Equal(old.zk.Acl, now.zk.Acl)
		for what, holds := range map[string]bool{
			"data":     sameData || o.Overwrite,
			"ACL":      sameACL || o.Overwrite && !o.IgnoreACLs,
			"version":  follows(old.zk.Version, now.zk.Version, sameData),
			"aversion": follows(old.zk.Aversion, now.zk.Aversion, sameACL),
			"cversion": follows(old.cversion(), now.cversion(), old.zk.Children == now.zk.Children),
		} {
			if !holds {
				t.Fatalf("%s, %+v: its %s went wrong between %v and %v", at, o, what, old.zk, now.zk)
			}
		}
	}
}

func checkCopy(t *testing.T, source *Tree, before, after *Destination, o transfer.Options) {
	for _, n := range source.nodes {
		at := path.Join(after.root, n.path)
		got, isNew := after.nodes[at], before.nodes[at] == nil && at != after.mount
		hasACL := state.ZKGrants(got.zk.Acl)[0].Id == n.acl[0].ID
		if o.IgnoreACLs {
			hasACL = !isNew || bytes.Equal(got.zk.Acl, after.nodes[path.Dir(at)].zk.Acl)
		}
		hasVersions := got.zk.Created >= n.created()
		if isNew {
			hasVersions = [...]int32{got.zk.Version, got.zk.Aversion, got.cversion()} == [...]int32{n.stat.Version, n.stat.Aversion, n.stat.Cversion}
		}
		if !got.has(n.data) || !hasACL || !hasVersions {
			t.Fatalf("%s, %+v: %v is no copy of %+v", at, o, got.zk, n.stat)
		}
	}
}

func TestOnlyARootThatNobodyHasUsedIsReplacedUnasked(t *testing.T) {
	source := &Tree{nodes: []*node{{path: "/", data: []byte("new"), acl: open, stat: &zk.Stat{}}}}
	for i, root := range []*existing{
		{&pb.Stat{}, &pb.ZKNodeRecord{Children: 1}},
		{&pb.Stat{Size: 3}, &pb.ZKNodeRecord{Children: 1}},
		{&pb.Stat{}, &pb.ZKNodeRecord{Children: 1, Acl: []byte("closed")}},
		{&pb.Stat{}, &pb.ZKNodeRecord{Children: 2}},
	} {
		_, err := source.Plan(&Destination{mount: "/zk", root: "/zk", nodes: map[string]*existing{"/zk": root}}, transfer.Options{})
		if errors.Is(err, bastion.ErrExists) != (i > 0) {
			t.Errorf("over %v: %v", root, err)
		}
	}
}

func TestAnACLThatTheCellWouldRefuseIsRefusedFirst(t *testing.T) {
	source := &Tree{nodes: []*node{{path: "/", acl: []zk.ACL{{Perms: 1, Scheme: "ip", ID: "10.0.0.01"}}, stat: &zk.Stat{}}}}
	if _, err := source.Plan(&Destination{mount: "/zk", root: "/zk"}, transfer.Options{}); !strings.Contains(fmt.Sprint(err), "10.0.0.01") {
		t.Errorf("got %v", err)
	}
}

func TestAQueuesImportGoesOnInACellThatCountsNoAwaitedChildren(t *testing.T) {
	source := &Tree{nodes: []*node{{path: "/", acl: open, stat: &zk.Stat{Cversion: 2, NumChildren: 2}}}}
	for _, item := range []string{"/0000000000", "/0000000001"} {
		source.nodes = append(source.nodes, &node{path: item, acl: open, stat: &zk.Stat{}})
	}
	for lastChange, isRefused := range map[uint64]bool{5: false, 6: true} {
		stat := &pb.Stat{Instance: 5, Created: 1, Modified: 1}
		_, err := source.Plan(&Destination{mount: "/zk", root: "/zk/q", nodes: map[string]*existing{
			"/zk/q":            {stat, &pb.ZKNodeRecord{NullData: true, Pzxid: lastChange, Created: 2, Children: 1}},
			"/zk/q/0000000000": {stat, &pb.ZKNodeRecord{NullData: true}},
		}}, transfer.Options{})
		if (err != nil) != isRefused {
			t.Errorf("with the children last changed at %d: %v", lastChange, err)
		}
	}
}

func TestTheNodesOfOneZooKeeperAreNotTakenForThoseThatAnotherHasDeleted(t *testing.T) {
	root := []*node{{path: "/", acl: open, stat: &zk.Stat{}}}
	first, second := &Tree{servers: "first", nodes: root}, &Tree{servers: "second", nodes: root}
	to := &Destination{mount: "/zk", root: "/zk", nodes: map[string]*existing{
		"/zk":     {&pb.Stat{Created: 1}, &pb.ZKNodeRecord{Origin: first.mark() | first.pathMark("/") | rootBit}},
		"/zk/app": {&pb.Stat{}, &pb.ZKNodeRecord{Origin: first.mark() | first.pathMark("/app")}},
	}}
	for _, source := range []*Tree{first, second} {
		if _, err := source.Plan(to, transfer.Options{}); (err != nil) != (source == first) {
			t.Errorf("from the %s: %v", source.servers, err)
		}
	}
}

func TestANodeThatTheSourceHasDeletedIsFoundAtAnyAddressAndUnderANewParent(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	at := func(path string, ctime int64) *node {
		return &node{path: path, acl: open, stat: &zk.Stat{Czxid: ctime, Ctime: ctime, Mtime: ctime}}
	}
	first := &Tree{servers: "a", nodes: []*node{at("/", 0), at("/kept", 5), at("/q", 6), at("/q/item", 7)}}
	for mount, second := range map[string]*Tree{
		"/remade": {servers: "a", nodes: []*node{at("/", 0), at("/kept", 8), at("/q", 9)}},
		"/moved":  {servers: "b", nodes: []*node{at("/", 0), at("/kept", 5)}},
		"/empty":  {servers: "b", nodes: []*node{{path: "/", acl: open, stat: &zk.Stat{Cversion: 3, NumChildren: 1}}}},
		"/both":   {servers: "b", nodes: []*node{at("/", 0), at("/kept", 5), at("/q", 9)}},
	} {
		plan := func(source *Tree) ([]*pb.Txn, error) {
			return source.Plan(must(Survey(t.Context(), c, mount, mount, func(int) {})), transfer.Options{Overwrite: true})
		}
		must(transfer.Commit(t.Context(), c, must(plan(first))[0].Ops))
		if _, err := plan(second); !errors.Is(err, bastion.ErrConflict) || !strings.Contains(err.Error(), "/q") {
			t.Errorf("%s: got %v", mount, err)
		}
	}
}

func TestASecondImportFromAnotherAddressIsRefusedOnlyIfItsSourceMayHaveDeletedTheCopies(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	at := func(path string, ctime int64, created int32) *node {
		return &node{path: path, acl: open, stat: &zk.Stat{Ctime: ctime, Mtime: ctime, Cversion: 2 * created}}
	}
	app := &Tree{chroot: "/app", nodes: []*node{at("/", 5, 1), at("/old", 6, 0)}}
	whole := &Tree{chroot: "/", nodes: []*node{at("/", 0, 1), at("/app", 5, 1), at("/app/old", 6, 0)}}
	for mount, each := range map[string]struct {
		first, second *Tree
		isRefused     bool
	}{
		"/remade":       {app, &Tree{chroot: "/app", mayBeRemade: true, nodes: []*node{at("/", 8, 0)}}, true},
		"/emptied":      {app, &Tree{chroot: "/app", nodes: []*node{at("/", 5, 1)}}, true},
		"/remade-below": {whole, &Tree{chroot: "/", nodes: []*node{at("/", 0, 2), at("/app", 8, 0)}}, true},
		"/another":      {app, &Tree{chroot: "/app", nodes: []*node{at("/", 8, 0)}}, false},
		"/other-chroot": {app, &Tree{chroot: "/web", mayBeRemade: true, nodes: []*node{at("/", 8, 3)}}, false},
		"/other-root":   {app, &Tree{chroot: "/", nodes: []*node{at("/", 0, 3)}}, false},
	} {
		plan := func(source *Tree) ([]*pb.Txn, error) {
			return source.Plan(must(Survey(t.Context(), c, mount, mount, func(int) {})), transfer.Options{Overwrite: true})
		}
		must(transfer.Commit(t.Context(), c, must(plan(each.first))[0].Ops))
		each.second.servers = "b"
		_, err := plan(each.second)
		if namesOld := strings.HasSuffix(fmt.Sprint(err), "/old"); (err != nil) != each.isRefused || namesOld != each.isRefused {
			t.Errorf("%s: got %v", mount, err)
		}
	}
}

// planOverOldCopy imports a childless chroot over a copy from below cell version 7, which has one child.
func planOverOldCopy(child string, now *zk.Stat) ([]*pb.Txn, error) {
	source := &Tree{chroot: "/app", mayBeRemade: true, nodes: []*node{{path: "/", acl: open, stat: now}}}
	return source.Plan(&Destination{mount: "/zk", root: "/zk/app", nodes: map[string]*existing{
		"/zk/app":          {&pb.Stat{Created: 5}, &pb.ZKNodeRecord{Created: 2, Children: 1}},
		"/zk/app/" + child: {&pb.Stat{Created: 6}, &pb.ZKNodeRecord{}},
	}}, transfer.Options{Overwrite: true})
}

func TestACopyFromBeforeTheRiseIsKeptOnlyIfItsSourceCannotHaveDeletedIt(t *testing.T) {
	if _, err := planOverOldCopy("deleted", &zk.Stat{Ctime: 5, Cversion: 2}); !errors.Is(err, bastion.ErrConflict) {
		t.Errorf("got %v", err)
	}
	must(planOverOldCopy("own-0000000001", &zk.Stat{Ctime: 5, Cversion: 2}))
	rewritten, _ := must(planOverOldCopy("own", &zk.Stat{Ctime: 5}))[0].Ops[0].Imported()
	if rewritten.Origin != 0 {
		t.Error("the parent got an origin, so the next import would trust that its children have theirs")
	}
}

func TestADeletedSubtreeIsFoundThoughItCameAloneByAnotherAddress(t *testing.T) {
	at := func(path string, ctime int64, created, children int32) *node {
		return &node{path: path, acl: open, stat: &zk.Stat{Ctime: ctime, Cversion: 2*created - children, NumChildren: children}}
	}
	for what, each := range map[string]struct {
		chroot      string
		ctime, here int64 // of the subtree's parent
	}{
		"below the root":                    {"/", 0, 0},
		"below a copy":                      {"/app", 5, 5},
		"below a parent that was made here": {"/app", 5, 9},
	} {
		alone := &Tree{servers: "a", chroot: path.Join(each.chroot, "service")}
		for lost := range int32(2) {
			source := &Tree{servers: "a,b", chroot: each.chroot, nodes: []*node{at("/", each.ctime, lost, 0)}}
			parent := &existing{&pb.Stat{Created: stampOf(each.here)}, &pb.ZKNodeRecord{}}
			if each.here == each.ctime {
				parent.zk.Origin = source.mark() | source.pathMark("/")
			}
			_, err := source.Plan(&Destination{mount: "/zk", root: "/zk", nodes: map[string]*existing{
				"/zk":         parent,
				"/zk/service": {&pb.Stat{Created: 6}, &pb.ZKNodeRecord{Origin: alone.mark() | alone.pathMark("/") | rootBit}},
			}}, transfer.Options{Overwrite: true})
			if errors.Is(err, bastion.ErrConflict) != (lost > 0) {
				t.Errorf("%s, which has lost %d children: got %v", what, lost, err)
			}
		}
	}
}

// One ZooKeeper changes at random, and any of its subtrees is imported by a new address each time.
func TestNoImportSucceedsAndLeavesACopyOfADeletedNode(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		stats := map[string]*zk.Stat{"/": {Cversion: -1, NumChildren: 1}}
		copies := map[string]*existing{}
		pick := func() string { return slices.Sorted(maps.Keys(stats))[r.IntN(len(stats))] }
		for now := int64(2); now < 40; now++ {
			at := pick()
			isBelow := func(p string) bool { return at == "/" || strings.HasPrefix(p+"/", at+"/") }
			switch child, step := path.Join(at, fmt.Sprint("n", r.IntN(2))), r.IntN(6); {
			case step < 3 && stats[child] == nil:
				stats[child] = &zk.Stat{Ctime: now}
				stats[at].Cversion++
				stats[at].NumChildren++
			case step == 3 && at != "/":
				maps.DeleteFunc(stats, func(p string, _ *zk.Stat) bool { return isBelow(p) })
				stats[path.Dir(at)].Cversion++
				stats[path.Dir(at)].NumChildren--
			case at == "/" || copies[path.Dir(at)] != nil:
				source := &Tree{servers: fmt.Sprint(now), chroot: at, mayBeRemade: at != "/"}
				to := &Destination{mount: "/zk", root: path.Join("/zk", at), nodes: map[string]*existing{}}
				var deleted []string
				for _, p := range slices.Sorted(maps.Keys(stats)) {
					if isBelow(p) {
						source.nodes = append(source.nodes, &node{path: path.Join("/", p[len(at):]), acl: open, stat: stats[p]})
					}
				}
				for p, old := range copies {
					if !isBelow(p) {
						continue
					}
					to.nodes[path.Join("/zk", p)] = old
					if stats[p] == nil {
						deleted = append(deleted, p)
						delete(copies, p) // as the refusal advises
					}
				}
				txns, err := source.Plan(to, transfer.Options{Overwrite: true})
				if (err != nil) != (len(deleted) > 0) {
					t.Fatalf("seed %d: with %v deleted, the import of %s gave %v", seed, deleted, at, err)
				}
				noteCopies(copies, txns)
			}
		}
	}
}

func noteCopies(copies map[string]*existing, txns []*pb.Txn) {
	for _, txn := range txns {
		for _, op := range txn.Ops {
			n, _ := op.Imported()
			copies[path.Join("/", op.Path[len(n.Mount):])] = &existing{&pb.Stat{Created: stampOf(n.Stat.Ctime)}, &pb.ZKNodeRecord{Origin: n.Origin}}
		}
	}
}

func TestAnImportThatStoppedRevivesNoItemThoughItsSourceHasLostOthers(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	queue := &node{path: "/", children: []string{"a-0000000003", "a-0000000002", "b-0000000001", "b-0000000000", "at-1700000000"}}
	queue.stat = &zk.Stat{Ctime: 5, Cversion: 5, NumChildren: 5}
	source := &Tree{nodes: append([]*node{queue}, (&Source{}).takeChildren(queue)...)}
	for _, n := range source.nodes {
		n.acl = open
		n.stat = cmp.Or(n.stat, &zk.Stat{Ctime: 6})
	}
	survey := func() *Destination { return must(Survey(t.Context(), c, "/zk", "/zk/q", func(int) {})) }
	must(transfer.Commit(t.Context(), c, must(source.Plan(survey(), transfer.Options{}))[0].Ops[:4]))

	source.nodes = source.nodes[:len(source.nodes)-1]
	to := survey()
	must(source.Plan(to, transfer.Options{}))
	const finished = "/q/b-0000000001"
	delete(to.nodes, "/zk"+finished)
	if _, err := source.Plan(to, transfer.Options{}); !strings.HasSuffix(fmt.Sprint(err), ": "+finished) {
		t.Errorf("with %s finished, it gave %v", finished, err)
	}
}

func TestAnImportThatStoppedAmongEqualNumbersGoesOn(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	dir := &node{path: "/", children: []string{"data-0000000001", "index-0000000001", "log-0000000001"}}
	dir.stat = &zk.Stat{Ctime: 5, Cversion: 3, NumChildren: 3}
	source := &Tree{nodes: append([]*node{dir}, (&Source{}).takeChildren(dir)...)}
	for _, n := range source.nodes {
		n.acl = open
		n.stat = cmp.Or(n.stat, &zk.Stat{Ctime: 6})
	}
	plan := func() ([]*pb.Txn, error) {
		return source.Plan(must(Survey(t.Context(), c, "/zk", "/zk/d", func(int) {})), transfer.Options{})
	}
	ops := must(plan())[0].Ops
	must(transfer.Commit(t.Context(), c, ops[:len(ops)-2]))
	if _, err := plan(); err != nil {
		t.Error(err)
	}

	used := must(Survey(t.Context(), c, "/zk", "/zk/d", func(int) {}))
	used.nodes["/zk/d"].zk.Pzxid++ // another child has come and gone
	if _, err := source.Plan(used, transfer.Options{}); err != nil {
		t.Error(err)
	}

	t.Run("KnownIssue", func(t *testing.T) {
		dir.stat.Cversion += 2 // and so has one in the source
		defer func() { dir.stat.Cversion -= 2 }()
		knownbug.Expect(t, func() error {
			_, err := source.Plan(used, transfer.Options{})
			return err
		})
	})

	must(transfer.Commit(t.Context(), c, ops[len(ops)-2:][:1]))
	for _, isLastMadeHere := range []bool{false, true} {
		to := must(Survey(t.Context(), c, "/zk", "/zk/d", func(int) {}))
		delete(to.nodes, "/zk/d/index-0000000001")
		to.nodes["/zk/d"].zk.Pzxid++
		if isLastMadeHere {
			to.nodes["/zk/d/log-0000000001"] = &existing{&pb.Stat{}, &pb.ZKNodeRecord{}}
		}
		if _, err := source.Plan(to, transfer.Options{Overwrite: true}); err == nil {
			t.Error("a finished item is counted as the awaited one")
		}
	}
	source.nodes = source.nodes[:len(source.nodes)-1]
	remade := must(Survey(t.Context(), c, "/zk", "/zk/d", func(int) {}))
	delete(remade.nodes, "/zk/d/index-0000000001")
	companion := remade.nodes["/zk/d/data-0000000001"].stat
	companion.Instance = remade.nodes["/zk/d"].zk.Pzxid
	companion.Created++
	if _, err := source.Plan(remade, transfer.Options{Overwrite: true}); err == nil {
		t.Error("a finished item comes back beside a node that a client has made again")
	}
	for _, finished := range []string{"/d/data-0000000001", "/d/index-0000000001"} {
		to := must(Survey(t.Context(), c, "/zk", "/zk/d", func(int) {}))
		delete(to.nodes, "/zk"+finished)
		to.nodes["/zk/d"].zk.Pzxid++
		if _, err := source.Plan(to, transfer.Options{}); !strings.HasSuffix(fmt.Sprint(err), ": "+finished) {
			t.Errorf("with %s finished, it gave %v", finished, err)
		}
	}
}

func TestAnImportOfAUsedQueueWithCompanionsGoesOnAfterAnyTransaction(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	dir := &node{path: "/", stat: &zk.Stat{Ctime: 5, Cversion: 1000, NumChildren: 300}}
	for i := range 300 {
		dir.children = append(dir.children, fmt.Sprintf("%c-%010d", 'a'+i%3, i/3))
	}
	source := &Tree{nodes: append([]*node{dir}, (&Source{}).takeChildren(dir)...)}
	for _, n := range source.nodes {
		n.acl = open
		n.stat = cmp.Or(n.stat, &zk.Stat{Ctime: 6})
	}
	for written := 0; written < len(source.nodes); {
		to := must(Survey(t.Context(), c, "/zk", "/zk/d", func(int) {}))
		if written > 0 {
			to.nodes["/zk/d"].zk.Pzxid++ // another child has come and gone
		}
		txns, err := source.Plan(to, transfer.Options{})
		if err != nil {
			t.Fatal(err)
		}
		must(transfer.Commit(t.Context(), c, txns[0].Ops))
		written += len(txns[0].Ops)
	}
}

func TestACountThatIsTooHighRevivesNoItem(t *testing.T) {
	source := &Tree{nodes: []*node{{path: "/", acl: open, stat: &zk.Stat{Ctime: 7, Cversion: 2, NumChildren: 2}}}}
	for i := range 2 {
		source.nodes = append(source.nodes, &node{path: fmt.Sprintf("/item-%010d", i), acl: open, stat: &zk.Stat{Ctime: 9}})
	}
	_, err := source.Plan(&Destination{mount: "/zk", root: "/zk/q", nodes: map[string]*existing{
		"/zk/q":                 {&pb.Stat{Created: 7, Instance: 1}, &pb.ZKNodeRecord{Created: 2, Copied: 2, Awaited: 1, Children: 1, Pzxid: 3}},
		"/zk/q/item-0000000001": {&pb.Stat{Created: 9, Instance: 2}, &pb.ZKNodeRecord{}},
	}}, transfer.Options{Overwrite: true})
	if !strings.HasSuffix(fmt.Sprint(err), ": /q/item-0000000000") {
		t.Errorf("it gave %v", err)
	}
}
