package zkimport

// An import is planned whole before its first write, so a refusal changes nothing. Each write is guarded by what the plan assumed of its node.

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

type planner struct {
	*Destination
	transfer.Options
	source  map[string]*node        // by the cell's paths
	awaited map[string]uint32       // how many children each node is to gain
	acls    map[string][]byte       // what each node that is planned will have, encoded
	parents map[string]*pb.ZKImport // what each node that is to gain a child will be
	marks   []uint32                // see marksOf

	mayReplaceReapable bool // the cell has shown that it can
	mayRewrite         bool // parents: see guardParents
	isRootRight        bool // it is written only to stop earlier runs: see Commit
}

// Plan returns the transactions that put the tree at a destination.
// They delete nothing, and leave out what is right already, so an import that stopped can be run again.
func (t *Tree) Plan(to *Destination, o transfer.Options) ([]*pb.Txn, error) {
	p := &planner{Destination: to, Options: o, source: map[string]*node{}, awaited: map[string]uint32{}, acls: map[string][]byte{}}
	p.parents = map[string]*pb.ZKImport{}
	if parent := to.nodes[path.Dir(to.root)]; parent != nil {
		p.acls[path.Dir(to.root)] = parent.zk.Acl
	}
	for _, n := range t.nodes {
		at := path.Join(to.root, n.path)
		p.source[at] = n
		if to.nodes[at] == nil {
			p.awaited[path.Dir(at)]++
		}
	}
	p.marks = p.marksOf(t)
	if err := p.checkFinished(t); err != nil {
		return nil, err
	}
	var ops []*pb.Op
	for _, n := range t.nodes {
		op, err := p.operation(path.Join(to.root, n.path), n, p.originFor(t, n))
		if err != nil {
			return nil, err
		}
		if op != nil {
			ops = append(ops, op)
		}
	}
	if len(ops) == 1 && p.isRootRight {
		return nil, nil
	}
	var err error
	if p.mayRewrite, err = to.guardsACLs(); err != nil {
		return nil, err
	}
	return p.split(ops), nil
}

// split divides operations among transactions. A parent notes only the number that its import
// has reached, so names that end in the same one stay together if they fit.
func (p *planner) split(ops []*pb.Op) (txns []*pb.Txn) {
	for len(ops) > 0 {
		fitting := p.fitting(ops)
		end := fitting
		for 0 < end && end < len(ops) && p.haveSameNumber(ops[end-1].Path, ops[end].Path) {
			end--
		}
		end = cmp.Or(end, fitting)
		txns = append(txns, &pb.Txn{Ops: slices.Concat(ops[:end], p.guardParents(ops[:end]))})
		ops = ops[end:]
	}
	return txns
}

func (p *planner) haveSameNumber(a, b string) bool {
	parent := p.source[path.Dir(a)]
	if parent == nil || path.Dir(a) != path.Dir(b) {
		return false
	}
	return wasIssued(a, parent.created()) && pb.ZKSequence(a, parent.created()) == pb.ZKSequence(b, parent.created())
}

// operation returns nil for a node that is right already, unless that is the root.
func (p *planner) operation(at string, n *node, origin uint32) (*pb.Op, error) {
	acl, err := p.aclFor(at, n)
	if err != nil {
		return nil, err
	}
	p.acls[at] = acl
	imported := &pb.ZKImport{Mount: p.mount, Data: n.data, Acl: state.ZKGrants(acl), Awaited: p.awaited[at], Origin: origin, Stat: &pb.ZKStat{
		Ctime: n.stat.Ctime, Mtime: n.stat.Mtime, Version: n.stat.Version, Aversion: n.stat.Aversion, Cversion: n.stat.Cversion, NumChildren: n.stat.NumChildren,
	}}
	if imported.Awaited > 0 {
		p.parents[at] = imported
	}
	op := &pb.Op{Kind: pb.Op_IMPORT_ZK, Path: at, IfGeneration: new(uint64)}
	old := p.nodes[at]
	if old == nil && at == p.mount+systemTree {
		return nil, fmt.Errorf("%s: %w in every mount, as ZooKeeper's own; import to a path below the mount", at, bastion.ErrExists)
	}
	if old != nil {
		switch isNeeded, err := p.replace(at, old, imported); {
		case err != nil, !isNeeded && at != p.root:
			return nil, err
		case !isNeeded:
			p.isRootRight = true
		}
		op.IfGeneration = &old.stat.Generation
		imported.IfAversion = &old.zk.Aversion
	}
	op.Contents = pb.Encode(imported)
	if _, err := op.Imported(); err != nil {
		return nil, err
	}
	if old != nil && old.isReapable() && !p.mayReplaceReapable {
		if err := p.rehearse(op); err != nil {
			return nil, fmt.Errorf("%s: %w", at, err)
		}
		p.mayReplaceReapable = true
	}
	return op, name.CheckLong(at)
}

func (p *planner) aclFor(at string, n *node) (encoded []byte, _ error) {
	if p.IgnoreACLs {
		if old := p.nodes[at]; old != nil {
			return old.zk.Acl, nil
		}
		return p.acls[path.Dir(at)], nil
	}
	const otherwise = "With --ignore-acls every new node would get its parent's ACL, which may be open to all"
	var grants []*pb.ZKGrant
	for _, grant := range n.acl {
		if !slices.Contains([]string{"world", "digest", "ip", "x509"}, grant.Scheme) {
			return nil, fmt.Errorf("the ACL of %s has the scheme %q, which Bastion lacks; change it. %s", n.path, grant.Scheme, otherwise)
		}
		if grant.Scheme == "digest" && strings.HasSuffix(grant.ID, ":x") {
			return nil, fmt.Errorf("the ZooKeeper hides the ACL of %s; give --zookeeper-digests of a user who may change it. %s", n.path, otherwise)
		}
		grants = append(grants, &pb.ZKGrant{Perms: grant.Perms, Scheme: grant.Scheme, Id: grant.ID})
	}
	encoded, ok := state.ImportedZKACL(grants)
	if !ok {
		return nil, fmt.Errorf("the ACL of %s is over %d bytes, or has an id that is not valid here; change it: %.200s", n.path, pb.MaxZKACL, fmt.Sprint(n.acl))
	}
	return encoded, nil
}

// replace reports whether a node that is there must be written, or refuses that. It raises the
// import's versions so that none falls, and none that a client has read stands for other data or another ACL.
func (p *planner) replace(at string, old *existing, imported *pb.ZKImport) (isNeeded bool, _ error) {
	n, stat := p.source[at], imported.Stat
	isRoot := at == p.mount
	sameData := old.has(n.data) && (isRoot || old.zk.NullData == (n.data == nil))
	sameACL := bytes.Equal(old.zk.Acl, p.acls[at])
	stat.Version = versionAfter(old.zk.Version, stat.Version, sameData)
	stat.Aversion = versionAfter(old.zk.Aversion, stat.Aversion, sameACL)
	if p.IgnoreACLs {
		stat.Aversion = old.zk.Aversion
	}
	sameTimes := old.isCopyOf(n) && old.stat.Modified == stampOf(stat.Mtime)
	sameStat := sameTimes && stat.Version == old.zk.Version && stat.Aversion == old.zk.Aversion
	needsCounting := old.zk.Created < n.created() || old.zk.Awaited != imported.Awaited

	var difference string
	switch {
	case old.stat.Ephemeral:
		return false, fmt.Errorf("%s: %w, and is ephemeral; stop the client that has it", at, bastion.ErrExists)
	case !sameData:
		difference = "with other data"
	case !sameACL:
		difference = "with another ACL"
	case old.isReapable():
		difference = "as a container, or with a TTL"
	case !sameStat:
		difference = "with other times or versions"
	default:
		return needsCounting, nil
	}
	// Every mount has a root, whose times mean nothing. It is in use once it has been changed, or has a child beside ZooKeeper's own.
	isBlank := old.stat.Size == 0 && len(old.zk.Acl) == 0
	isUnchanged := old.zk.Version|old.zk.Aversion == 0 && old.zk.Origin == 0
	isUnused := isBlank && isUnchanged && old.zk.Children <= 1
	losesNothing := isUnused || sameData && sameACL
	if p.Overwrite || isRoot && losesNothing {
		return true, nil
	}
	return false, fmt.Errorf("%s: %w %s; to replace all data and ACLs that differ, give --overwrite", at, bastion.ErrExists, difference)
}

// versionAfter takes a node's version and the source's. Versions wrap, and so are compared without their signs.
func versionAfter(old, source int32, isSame bool) int32 {
	if !isSame {
		old++
	}
	return int32(max(uint32(old), uint32(source)))
}

func (e *existing) has(data []byte) bool {
	return int(e.stat.Size) == len(data) && (len(data) == 0 || e.stat.Checksum == xxhash.Sum64(data))
}

func (e *existing) isReapable() bool { return e.zk.Container || e.zk.Ttl != 0 }

// isCopyOf reports whether an earlier import wrote a node from one of the source's. Either may be nil.
func (e *existing) isCopyOf(n *node) bool {
	return e != nil && n != nil && e.stat.Created == stampOf(n.stat.Ctime)
}

// stampOf returns what the cell keeps of a time. It has no zero, which is the time of a ZooKeeper's root.
func stampOf(ms int64) uint64 { return uint64(max(ms, 1)) }

// created returns how many children a node has ever had, which numbers the next sequential one.
func (n *node) created() int32 {
	return int32((uint32(n.stat.Cversion) + uint32(n.stat.NumChildren)) / 2)
}
