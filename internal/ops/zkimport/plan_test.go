package zkimport

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"testing"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var open = zk.WorldACL(zk.PermAll)

func randomTree(r *rand.Rand, ctime int64) *Tree {
	t := &Tree{nodes: []*node{{path: "/"}}}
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

func quiet(string, ...any) {}

// Each import is first abandoned before its publication, and then run again.
func TestImportsOfRandomTreesAreWholeOrAbsent(t *testing.T) {
	ctx, c := t.Context(), bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		mount := fmt.Sprint("/", seed)
		to := Destination{Options: transfer.Options{IgnoreACLs: r.IntN(4) == 0}, Mount: mount, Root: mount + []string{"", "/app"}[r.IntN(2)]}
		source := randomTree(r, 1000)
		abandoned := must(source.prepare(ctx, c, to, quiet))
		last := len(abandoned) - 1
		must(transfer.CommitAll(ctx, c, abandoned[:last], quiet))
		if seen := must(c.ReadTree(ctx, mount)); seen.Len() != 4 { // the mount, and ZooKeeper's own
			t.Fatalf("%+v: it shows %d nodes", to, seen.Len())
		}
		if written := must(source.Import(ctx, c, to, quiet)); written != len(source.nodes) {
			t.Fatalf("%+v: it wrote %d nodes of %d", to, written, len(source.nodes))
		}
		if _, err := transfer.CommitAll(ctx, c, abandoned[last:], quiet); err == nil {
			t.Fatalf("%+v: the abandoned run went on", to)
		}
		for _, n := range source.nodes {
			at := path.Join(to.Root, n.path)
			checkCopy(t, to, at, n, must(readNode(ctx, c, at)), must(c.Fetch(ctx, at)).Bytes())
		}
		if _, err := source.Import(ctx, c, to, quiet); err == nil && (len(source.nodes) > 1 || to.Root != mount) {
			t.Fatalf("%+v: it was merged with its own copy", to)
		}
	}
}

func checkCopy(t *testing.T, to Destination, at string, n *node, got existing, data []byte) {
	wantID := n.acl[0].ID
	if to.IgnoreACLs {
		wantID = "anyone"
	}
	hasVersions := got.zk.Created >= n.created() && got.zk.Version >= n.stat.Version
	if at != to.Mount {
		hasVersions = [...]int32{got.zk.Version, got.zk.Aversion, 2*got.zk.Created - got.zk.Children} == [...]int32{n.stat.Version, n.stat.Aversion, n.stat.Cversion}
	}
	if !bytes.Equal(data, n.data) || state.ZKGrants(got.zk.Acl)[0].Id != wantID || !hasVersions {
		t.Fatalf("%s, %+v: %v is no copy of %+v", at, to, got.zk, n.stat)
	}
}

var wholeMount = Destination{Mount: "/zk", Root: "/zk"}

func TestOnlyARootThatNobodyHasUsedIsReplacedUnasked(t *testing.T) {
	source := &Tree{nodes: []*node{{path: "/", data: []byte("new"), acl: open, stat: &zk.Stat{}}}}
	for i, root := range []existing{
		{&pb.Stat{}, &pb.ZKNodeRecord{Children: 1}},
		{&pb.Stat{Size: 3}, &pb.ZKNodeRecord{Children: 1}},
		{&pb.Stat{}, &pb.ZKNodeRecord{Children: 1, Acl: []byte("closed")}},
		{&pb.Stat{}, &pb.ZKNodeRecord{Children: 2}},
	} {
		if _, _, err := source.plan(wholeMount, root); errors.Is(err, bastion.ErrExists) != (i > 0) {
			t.Errorf("over %v it gave %v", root, err)
		}
	}
}

func TestASequentialChildComesOnlyToAMountThatHasHadNone(t *testing.T) {
	source := &Tree{nodes: []*node{
		{path: "/", acl: open, stat: &zk.Stat{Cversion: 1, NumChildren: 1}},
		{path: "/job-0000000000", acl: open, stat: &zk.Stat{}},
	}}
	for created := range int32(2) {
		if _, _, err := source.plan(wholeMount, existing{&pb.Stat{}, &pb.ZKNodeRecord{Children: 1, Created: created}}); (err != nil) != (created > 0) {
			t.Errorf("after %d children it gave %v", created, err)
		}
	}
}

func TestAGrantThatNoClientCouldMatchIsRefused(t *testing.T) {
	const sha1, sha256 = "L+DqoBrnWqN/QKPrCBWBOOWV1ng=", "n4bQgYhMfWWaL+qgxVrQFaO/TxsrC4Is0V1sFbDwCgg="
	for id, isCopied := range map[string]bool{
		"world:anyone": true, "world:someone": false, "sasl:billing": false,
		"digest:billing:" + sha1: true, "digest:billing:" + sha256: false, "digest:billing:s3cret": false, "digest:billing:x": false, "digest:billing": false,
		"ip:10.0.0.0/8": true, "ip:fd00::/8": true, "ip:::ffff:10.0.0.1": false, "ip:10.0.0.010": false,
		"x509:CN=billing": true, "x509:CN=b": true, "x509:CN=billing service": true,
		"x509:CN=billing,OU=Payments": false, "x509:OU=Payments,CN=billing": false, "x509:CN=a+OU=b": false, `x509:CN=a\,b`: false,
		"x509:cn=billing": false, "x509:CN=": false, "x509:spiffe://example/billing": false,
	} {
		scheme, who, _ := strings.Cut(id, ":")
		source := &Tree{nodes: []*node{{path: "/", acl: []zk.ACL{open[0], {Perms: zk.PermAll, Scheme: scheme, ID: who}}, stat: &zk.Stat{}}}}
		if _, _, err := source.plan(wholeMount, existing{}); (err == nil) != isCopied {
			t.Errorf("%s: %v", id, err)
		}
	}
}
