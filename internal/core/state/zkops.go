package state

// Each of ZooKeeper's writes makes its checks in the order that ZooKeeper 3.8 does, since clients act on which error they get.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// ZKLimitsVersion is the cell version from which ZooKeeper's nodes are not held to an ordinary file's limits on paths and ephemerals.
const ZKLimitsVersion = 6

// zkOwnerVersion is the cell version from which the cell's ACLs do not keep a session from deleting its own ephemeral node.
const zkOwnerVersion = 7

// zkSharedACLVersion is the cell version from which a multi pays once for an ACL that its nodes share.
const zkSharedACLVersion = 7

const (
	anyVersion = -1
	maxTTL     = 1<<40 - 1

	zkConfigPath = "/zookeeper/config"
)

// zkSystemPaths are in every mount, parents first, and cannot be deleted.
var zkSystemPaths = []string{name.Root, "/zookeeper", zkConfigPath, "/zookeeper/quota"}

// A zkDraft is the draft of one multi, or of one write on its own.
type zkDraft struct {
	*draft
	call     *pb.ZKCall
	aclBytes int // that it has judged or stored; before zkSharedACLVersion, of every node that it has looked at or made
	verdicts map[zkVerdictKey]bool
}

// mounted returns the cell's path for one of ZooKeeper's, or "", which no node has, if that would lie outside the mount.
func mounted(mount, path string) string {
	switch {
	case path == "" || path == name.Root:
		return mount
	case path[0] != '/': // mutant:mount-mounted
		return ""
	}
	return mount + path
}

// unmounted undoes mounted.
func unmounted(mount, path string) string {
	if path == mount {
		return name.Root
	}
	return path[len(mount):]
}

// isZKPath reports whether ZooKeeper allows a path, and it is within the cell's limits.
func (d *zkDraft) isZKPath(path string) bool {
	check := name.CheckLong
	if d.hasOrdinaryLimits() {
		check = name.Check
	}
	isReserved := func(r rune) bool { return r >= 0xd800 && r <= 0xf8ff || r >= 0xfff0 }
	return path != "" && check(mounted(d.call.Mount, path)) == nil && !strings.ContainsFunc(path, isReserved)
}

func (d *zkDraft) hasOrdinaryLimits() bool { return d.state.meta.version < ZKLimitsVersion } // mutant:V1-zk-limits

// zkParent also reports whether the path has one.
func zkParent(path string) (parent string, ok bool) {
	i := strings.LastIndexByte(path, '/')
	return path[:max(i, 0)], i >= 0 && strings.IndexByte(path, 0) < 0
}

// find returns the cell's path and the node for one of ZooKeeper's paths, if the caller has the right.
func (d *zkDraft) find(zkPath string, right int32) (path string, n *node, code pb.ZKCode) {
	path, n = d.lookUp(zkPath)
	switch {
	case n == nil:
		return "", nil, pb.ZKCode_ZK_NO_NODE
	case !d.state.Access.allows(d.session, n.listFor(right)) || !d.allows(n.zk.acl, right):
		return "", nil, pb.ZKCode_ZK_NO_AUTH
	}
	return path, n, pb.ZKCode_ZK_OK
}

func (d *zkDraft) lookUp(zkPath string) (path string, n *node) {
	path = mounted(d.call.Mount, zkPath)
	if n = d.at(path); !n.isZK() || d.state.tree.isStaged(path) {
		return path, nil
	}
	if d.state.meta.version < zkSharedACLVersion {
		d.aclBytes += len(n.zk.acl)
	}
	return path, n
}

// allows judges each of ZooKeeper's ACLs once.
func (d *zkDraft) allows(acl zkACL, right int32) bool {
	key := zkVerdictKey{acl: acl, rights: right}
	if verdict, isKnown := d.verdicts[key]; isKnown || acl == "" {
		return verdict || acl == ""
	}
	if d.state.meta.version >= zkSharedACLVersion {
		d.aclBytes += len(acl)
	}
	if d.verdicts == nil {
		d.verdicts = map[zkVerdictKey]bool{}
	}
	d.verdicts[key] = acl.allows(d.call.Identities, right)
	return d.verdicts[key]
}

// do drafts a write. It returns the node if the result has a Stat, and ZooKeeper's path of one that it has made.
func (d *zkDraft) do(op *pb.ZKOp) (made string, n *node, code pb.ZKCode) {
	switch {
	case op.Kind == pb.ZKOp_CREATE:
		return d.create(op)
	case op.Kind == pb.ZKOp_DELETE:
		code = d.delete(op)
	case !d.isZKPath(op.Path):
		code = pb.ZKCode_ZK_BAD_ARGUMENTS
	case op.Kind == pb.ZKOp_SET_DATA:
		n, code = d.setData(op)
	case op.Kind == pb.ZKOp_SET_ACL:
		n, code = d.setACL(op)
	default:
		_, code = d.findAtVersion(op, pb.ZKPermRead)
	}
	return "", n, code
}

func isVersion(want, have int32) bool { return want == anyVersion || want == have }

func (d *zkDraft) findAtVersion(op *pb.ZKOp, right int32) (path string, code pb.ZKCode) {
	path, n, code := d.find(op.Path, right)
	if n != nil && !isVersion(op.Version, n.zk.version) {
		return "", pb.ZKCode_ZK_BAD_VERSION
	}
	return path, code
}

func hasValidMode(op *pb.ZKOp) bool {
	if op.Mode == pb.ZKOp_PERSISTENT_WITH_TTL || op.Mode == pb.ZKOp_PERSISTENT_SEQUENTIAL_WITH_TTL {
		return op.Ttl > 0 && op.Ttl <= maxTTL
	}
	return op.Mode >= pb.ZKOp_PERSISTENT && op.Mode <= pb.ZKOp_CONTAINER && op.Ttl <= 0
}

func (d *zkDraft) create(op *pb.ZKOp) (made string, n *node, code pb.ZKCode) {
	zkDir, ok := zkParent(op.Path)
	if !ok || !hasValidMode(op) {
		return "", nil, pb.ZKCode_ZK_BAD_ARGUMENTS
	}
	acl, ok := resolveZKACL(op, d.call.Identities)
	d.aclBytes += len(acl)
	if !ok {
		return "", nil, pb.ZKCode_ZK_INVALID_ACL
	}
	_, parent, code := d.find(zkDir, pb.ZKPermCreate)
	if parent == nil {
		return "", nil, code
	}
	made = op.Path
	if op.IsSequential() {
		made += fmt.Sprintf("%010d", parent.zk.created)
	}
	path, existing := d.lookUp(made)
	switch {
	case !d.isZKPath(made):
		return "", nil, pb.ZKCode_ZK_BAD_ARGUMENTS
	case existing != nil:
		return "", nil, pb.ZKCode_ZK_NODE_EXISTS
	case d.state.tree.isStaged(path):
		return "", nil, pb.ZKCode_ZK_NO_AUTH
	case parent.owner != 0:
		return "", nil, pb.ZKCode_ZK_NO_CHILDREN_FOR_EPHEMERALS
	case op.IsEphemeral() && d.hasOrdinaryLimits() && d.ownedEphemerals() >= maxEphemerals:
		return "", nil, pb.ZKCode_ZK_QUOTA_EXCEEDED
	}
	n = d.newZnode(znode{acl: acl, container: op.Mode == pb.ZKOp_CONTAINER, ttl: stamp(max(op.Ttl, 0)), nullData: op.Data == nil})
	d.state.Contents.setContents(n, path, op.Data)
	if op.IsEphemeral() {
		n.owner = d.session.Token
		d.ephemerals++
	}
	d.linkZnode(path, n).zk.created++
	return made, n, pb.ZKCode_ZK_OK
}

func (d *zkDraft) delete(op *pb.ZKOp) pb.ZKCode {
	zkDir, ok := zkParent(op.Path)
	if !ok || slices.Contains(zkSystemPaths, op.Path) {
		return pb.ZKCode_ZK_BAD_ARGUMENTS
	}
	_, parent := d.lookUp(zkDir)
	if parent == nil {
		return pb.ZKCode_ZK_NO_NODE
	}
	mayWrite := func(n *node) bool { return d.state.Access.allows(d.session, n.acl.GetWrite()) || d.mayLetGo(op.Path) }
	if !mayWrite(parent) || !d.allows(parent.zk.acl, pb.ZKPermDelete) {
		return pb.ZKCode_ZK_NO_AUTH
	}
	path, n := d.lookUp(op.Path)
	switch {
	case n == nil:
		return pb.ZKCode_ZK_NO_NODE
	case !mayWrite(n):
		return pb.ZKCode_ZK_NO_AUTH
	case !isVersion(op.Version, n.zk.version):
		return pb.ZKCode_ZK_BAD_VERSION
	case n.zk.children > 0, d.state.tree.checkNoneStagedBelow(path) != nil:
		return pb.ZKCode_ZK_NOT_EMPTY
	}
	if n.owner == d.session.Token {
		d.ephemerals--
	}
	d.unlinkZnode(path)
	return pb.ZKCode_ZK_OK
}

// mayLetGo reports whether a node is the session's own ephemeral one, which it needs no right of the cell's to delete.
func (d *zkDraft) mayLetGo(zkPath string) bool {
	if d.state.meta.version < zkOwnerVersion {
		return false
	}
	n := d.at(mounted(d.call.Mount, zkPath))
	return n.isZK() && n.owner == d.session.Token
}

func (d *zkDraft) setData(op *pb.ZKOp) (*node, pb.ZKCode) {
	path, code := d.findAtVersion(op, pb.ZKPermWrite)
	if code != pb.ZKCode_ZK_OK {
		return nil, code
	}
	n := d.changeZnode(path)
	d.setZKData(path, n, op.Data)
	n.zk.version++
	d.noteZKEvent(pb.ZKEvent_DATA_CHANGED, path, n, n)
	return n, pb.ZKCode_ZK_OK
}

func (d *zkDraft) setACL(op *pb.ZKOp) (*node, pb.ZKCode) {
	acl, ok := resolveZKACL(op, d.call.Identities)
	d.aclBytes += len(acl)
	if !ok {
		return nil, pb.ZKCode_ZK_INVALID_ACL
	}
	path, old, code := d.find(op.Path, pb.ZKPermAdmin)
	if old == nil {
		return nil, code
	}
	if !isVersion(op.Version, old.zk.aversion) {
		return nil, pb.ZKCode_ZK_BAD_VERSION
	}
	before := old.clone() // it may be the draft's own copy
	n := d.changeZnode(path)
	d.setZKACL(n, acl)
	d.noteZKACL(path, before, n)
	n.zk.aversion++
	return n, pb.ZKCode_ZK_OK
}

func (d *draft) newZnode(z znode) *node {
	n := newNode(d.revision, d.session.account)
	n.stamps = stamps{created: d.drafter.time, modified: d.drafter.time}
	z.pzxid = d.revision
	if z.ttl != 0 {
		z.idleFrom = d.drafter.age()
	}
	n.zk = &z
	return n
}

// changeZnode returns the draft's own copy of a ZooKeeper node.
func (d *draft) changeZnode(path string) *node {
	d.changesZK = true
	e := d.edits.at(d.drafter, path)
	if e.next == e.old {
		e.next = e.old.clone()
	}
	return e.next
}

// setZKData takes the draft's own copy of a node.
func (d *draft) setZKData(path string, n *node, data []byte) {
	n.generation = d.revision
	n.modified = d.drafter.time
	n.writer = d.session.account
	n.author = nil
	n.zk.nullData = data == nil
	if n.zk.ttl != 0 {
		n.zk.idleFrom = d.drafter.age()
	}
	d.state.Contents.setContents(n, path, data)
}

// changeZKChildren is changeZnode for the parent of a node that comes or goes.
func (d *draft) changeZKChildren(path string, by int32) (parent *node) {
	dir, _ := name.Split(path)
	parent = d.changeZnode(dir)
	parent.listing = d.revision
	parent.zk.pzxid = d.revision
	parent.zk.children += by
	return parent
}

// linkZnode returns the draft's own copy of the parent, whose ACL of the cell's the node inherits.
func (d *draft) linkZnode(path string, n *node) (parent *node) {
	parent = d.changeZKChildren(path, +1)
	n.acl = parent.acl
	d.set(path, n)
	d.noteZKEvent(pb.ZKEvent_CREATED, path, n, parent)
	return parent
}

func (d *draft) unlinkZnode(path string) {
	parent := d.changeZKChildren(path, -1)
	if parent.zk.container {
		parent.zk.emptied = d.drafter.time
		parent.zk.idleFrom = d.drafter.age()
	}
	d.noteZKEvent(pb.ZKEvent_DELETED, path, d.at(path), parent)
	d.set(path, nil)
}

// mount makes a ZooKeeper's first nodes, unless they are there. It never touches an ordinary node at that path.
func (d *draft) mount(mount string) *pb.Error {
	if root := d.stagedRootOf(mount); root != "" {
		return errStaged(root)
	}
	if root := d.at(mount); root != nil {
		return checkMount(mount, root)
	}
	if err := d.link(mount, d.newZnode(znode{}), true); err != nil {
		return err
	}
	for _, path := range zkSystemPaths[1:] {
		var z znode
		if path == zkConfigPath {
			z.acl = encodeZKACL(grantAnyone(pb.ZKPermRead))
		}
		d.linkZnode(mount+path, d.newZnode(z))
	}
	return nil
}

// checkMount takes the node that is at a mount's path, or nil.
func checkMount(mount string, root *node) *pb.Error {
	switch {
	case root == nil:
		return notFound(mount)
	case !root.isZK(): // mutant:mount-checkMount
		return pb.Errorf(pb.Code_EXISTS, "%s already exists, and is not a ZooKeeper tree; mount that at another path", mount)
	}
	return nil
}

// onlyForZK refuses an ordinary change to a ZooKeeper node, or to its children.
func onlyForZK(path string) *pb.Error {
	return pb.Errorf(pb.Code_PERMISSION, "%s is in a ZooKeeper tree, which only ZooKeeper's clients may change", path)
}
