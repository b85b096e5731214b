package state

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// zkACLCase is a ZooKeeper ACL, and whether it lets principals[1] read at the other ports.
type zkACLCase struct {
	grants []*pb.ZKGrant
	admits bool
}

func zkACLCases() []zkACLCase {
	own := "CN=" + principals[1].Name
	grant := func(scheme, id string) *pb.ZKGrant { return &pb.ZKGrant{Perms: pb.ZKPermAll, Scheme: scheme, Id: id} }
	long := grant("x509", "CN="+strings.Repeat("x", maxCopiedZKACL))
	return []zkACLCase{
		{[]*pb.ZKGrant{grant("digest", "bob:hash")}, false},
		{[]*pb.ZKGrant{grant("ip", "0.0.0.0/0")}, false},
		{[]*pb.ZKGrant{grant("x509", own+"x"), grantAnyone(pb.ZKPermAll &^ pb.ZKPermRead)}, false},
		{[]*pb.ZKGrant{long, {Perms: pb.ZKPermWrite, Scheme: "x509", Id: own}}, false},
		{[]*pb.ZKGrant{grantAnyone(pb.ZKPermAll)}, true},
		{[]*pb.ZKGrant{grant("digest", "bob:hash"), grantAnyone(pb.ZKPermRead)}, true},
		{[]*pb.ZKGrant{grant("x509", own)}, true},
		{[]*pb.ZKGrant{long, grant("x509", own)}, true},
		{[]*pb.ZKGrant{{Perms: -1, Scheme: "x509", Id: own}}, true},
	}
}

func TestZooKeepersACLKeepsANodeFromOtherPorts(t *testing.T) {
	for _, test := range zkACLCases() {
		root := newZKCellAt(t, ZKReadersVersion)
		root.want("OK", root.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/secret", Data: []byte("the plan"), Acl: test.grants})...)
		for who, want := range map[*zkConn]bool{root: true, root.open(principals[1]): test.admits} {
			sess := root.Session(who.token)
			_, read := root.Access.PermitRead(sess, root.Lookup("/zk/secret"))
			_, list := root.Access.PermitRead(sess, root.Lookup("/zk/secret/"))
			check := who.native(&pb.Op{Kind: pb.Op_CHECK, Path: "/zk/secret", IfGeneration: new(uint64)})
			page, _, _ := root.Feed(sess, &pb.Feed{Path: testMount, Scan: testMount}, 0)
			got := []bool{read == nil, list == nil, check.Code != pb.Code_PERMISSION, bytes.Contains(page.Nodes, []byte("the plan")), root.Access.MayReadNear(sess, "/zk/secret/absent")}
			if slices.Contains(got, !want) {
				t.Errorf("under %v, %s may read, list, check, scan and cache below: %v", test.grants, sess.Principal(), got)
			}
		}
	}
}

func TestNoTenantsFeedCrossesTheRiseThatClosesZooKeepersNodes(t *testing.T) {
	root := newZKCellAt(t, ZKReadersVersion-1)
	alice := root.open(principals[1])
	root.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/secret", Acl: zkACLCases()[0].grants})
	feed := &pb.Feed{Path: testMount, Since: root.Revision()}
	root.Apply(0, &pb.Batch{Version: ZKReadersVersion})
	for who, want := range map[*zkConn]pb.Code{root: pb.Code_UNSPECIFIED, alice: pb.Code_MISSED} {
		if _, _, err := root.Feed(root.Session(who.token), feed, 0); err.GetCode() != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// A zkACLModel is what the tree at /t should be. It makes each change in a cell too.
type zkACLModel struct {
	root   *zkConn
	data   map[string]string
	admits map[string]bool
}

func newZKACLModel(t *testing.T) *zkACLModel {
	root := newZKCellAt(t, ZKReadersVersion)
	root.identities = []*pb.ZKIdentity{{Scheme: "super"}}
	root.write(zkMake("/t", 0))
	return &zkACLModel{root, map[string]string{"/t": ""}, map[string]bool{"/t": true}}
}

func (m *zkACLModel) changeSomething(r *rand.Rand) {
	paths, cases := []string{"/t/a", "/t/b", "/t/a/x", "/t/a/y", "/t/a/x/z"}, zkACLCases()
	p, acl, data := paths[r.IntN(len(paths))], cases[r.IntN(len(cases))], fmt.Sprint(r.Int())
	succeeds := func(op *pb.ZKOp) bool { return m.root.write(op)[0].Code == pb.ZKCode_ZK_OK }
	imported := pb.Encode(&pb.ZKImport{Mount: testMount, Data: []byte(data), Acl: acl.grants})
	switch choice := r.IntN(7); {
	case choice < 2 && succeeds(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: p, Data: []byte(data), Acl: acl.grants}),
		choice == 2 && m.root.native(&pb.Op{Kind: pb.Op_IMPORT_ZK, Path: testMount + p, Contents: imported}) == nil:
		m.data[p] = data
		m.admits[p] = acl.admits
	case choice == 3 && succeeds(&pb.ZKOp{Kind: pb.ZKOp_SET_ACL, Path: p, Version: anyVersion, Acl: acl.grants}):
		m.admits[p] = acl.admits
	case choice == 4 && succeeds(zkSet(p, []byte(data))):
		m.data[p] = data
	case choice > 4 && succeeds(zkRemove(p)):
		delete(m.data, p)
	}
}

func (m *zkACLModel) isVisible(p string) bool {
	return p == "/" || m.admits[p] && m.isVisible(path.Dir(p))
}

const unreadableMark = "unreadable"

func (m *zkACLModel) visible() map[string]string {
	nodes := map[string]string{}
	for p, data := range m.data {
		if m.isVisible(p) {
			nodes[testMount+p] = data
		} else if m.isVisible(path.Dir(p)) {
			nodes[testMount+p] = unreadableMark
		}
	}
	return nodes
}

func TestAMirrorUnderRandomChangesOfZooKeepersACLs(t *testing.T) {
	followed := 0
	for seed := range uint64(100) {
		r, m := rand.New(rand.NewPCG(seed, 0)), newZKACLModel(t)
		alice := m.root.Session(m.root.open(principals[1]).token)
		feed := &pb.Feed{Path: testMount + "/t", Scan: testMount + "/t"}
		nodes, unreadable := map[string]string{}, map[string]string{}
		for range 100 {
			for range 1 + r.IntN(3) {
				m.changeSomething(r)
			}
			page, _, err := m.root.Feed(alice, feed, 0)
			if err.GetCode() == pb.Code_MISSED {
				clear(nodes)
				clear(unreadable)
				followed--
				page, _, err = m.root.Feed(alice, &pb.Feed{Path: feed.Path, Scan: feed.Path}, 0)
			}
			var all pb.FeedChanges
			if err != nil || all.UnmarshalVT(slices.Concat(page.Changes, page.Nodes)) != nil {
				t.Fatal(err)
			}
			for _, c := range all.Changes {
				if c.Kind == pb.FeedChange_DELETED {
					delete(nodes, c.Path)
				} else if c.Kind != pb.FeedChange_ACL_SET {
					nodes[c.Path] = string(c.Contents)
				}
			}
			for _, c := range all.Unreadable {
				if unreadable[c.Path] = unreadableMark; c.Kind == pb.FeedChange_DELETED {
					delete(unreadable, c.Path)
				}
			}
			got := maps.Clone(unreadable)
			if maps.Copy(got, nodes); !maps.Equal(got, m.visible()) {
				t.Fatalf("seed %d: the mirror has %v, and not %v", seed, got, m.visible())
			}
			feed = &pb.Feed{Path: feed.Path, Since: page.Through}
			followed++
		}
	}
	if followed < 8000 {
		t.Errorf("only %d of 10,000 pages went on from the one before", followed)
	}
}

func TestAFeedGoesByEachOfZooKeepersACLsThoughTheyAreLongAndHaveGone(t *testing.T) {
	closed, open := zkACLCases()[3].grants, zkACLCases()[7].grants
	for want, top := range map[int][]*pb.ZKGrant{0: closed, 3: open} {
		m := newZKACLModel(t)
		alice, feed := m.root.Session(m.root.open(principals[1]).token), &pb.Feed{Path: testMount, Since: m.root.Revision()}
		check := func(want int) {
			t.Helper()
			if page, _, err := m.root.Feed(alice, feed, 0); err != nil || len(decodeChanges(page.Changes)) != want {
				t.Errorf("got %d changes and %v, want %d", len(decodeChanges(page.GetChanges())), err, want)
			}
		}
		m.root.write(zkMulti(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/t/a", Acl: top}, &pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/t/a/b", Acl: open})...)
		m.root.write(zkMake("/t/a/b/c", 0))
		check(want)
		m.root.write(zkRemove("/t/a/b/c"), zkRemove("/t/a/b"), zkRemove("/t/a"))
		check(2 * want)
	}
}

func TestZooKeepersACLKeepsNoCountOfDescendantsFromTheirOwner(t *testing.T) {
	bob := newZKCellAt(t, ZKReadersVersion).open(principals[1]).reconnect()
	bob.identities = []*pb.ZKIdentity{{Scheme: "digest", Id: "bob:hash"}}
	for _, p := range []string{"/a", "/a/b", "/a/b/c"} {
		bob.want("OK", bob.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: p, Acl: zkACLCases()[0].grants})...)
	}
	bob.want("OK", bob.read(pb.ZKOp_COUNT_DESCENDANTS, "/a"))
}
