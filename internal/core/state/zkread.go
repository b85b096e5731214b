package state

// The answers to ZooKeeper's reads. Nothing here writes to the state.

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// No further read of a call is begun once its results have so many bytes, or have taken maxFeedWork.
	zkReadBytes = 128 << 10
	// But a multiRead goes on up to so much work, and so many bytes of data and names. Its call's Room adds to those.
	maxZKReadWork    = 16 * maxFeedWork
	zkMultiReadBytes = pb.MaxZKData + zkReadBytes
	// A page of children ends at so many bytes, and one of descendants at so many nodes.
	zkNamesBytes  = pb.MaxZKData
	zkCountedPage = 1 << 16

	zkReadWork = 8 // in the unit of a feed's
)

// A zkReader answers the reads of one call.
type zkReader struct {
	state   *View
	session *Session
	call    *pb.ZKCall
	work    int

	verdicts map[zkVerdictKey]bool // so that many nodes with one long ACL cost little
}

type zkVerdictKey struct {
	acl     zkACL
	readers string
	rights  int32
}

// A ZKReading is what came of a call's reads. It has a Reply, unless the first needs contents that are not in memory.
type ZKReading struct {
	Reply   *pb.Reply
	Spilled string // the path of those
	Work    int    // in the unit of a feed's
}

// ReadZK answers some of a call's reads, from the first on. Fetched returns a Fetch of a path that is at hand, or nil.
func (s *View) ReadZK(sess *Session, call *pb.ZKCall, fetched func(path string) *Fetch) ZKReading {
	if err := s.refuseZKRead(sess, call); err != nil {
		return ZKReading{Reply: &pb.Reply{Error: err}, Work: sess.LaneWork(0)}
	}
	rd := zkReader{state: s, session: sess, call: call, work: sess.LaneWork(0)}
	zk := &pb.ZKReply{Zxid: s.meta.zkRevision, Attachment: call.Attachment}
	var found node
	var stat pb.ZKStat
	rights := s.zkRightsRevision(sess)
	spare := s.Accounts.spareInterests(sess)
	payload, wholeRequests := 0, 0 // the second is the length of their results
	for i, op := range call.Ops {
		path := mounted(call.Mount, op.Path)
		n := s.tree.findPublished(path, &found)
		r := pb.ZKResult{Code: rd.refuse(op, n), RightsRevision: rights, SpareInterests: spare}
		if r.Code == pb.ZKCode_ZK_NO_AUTH && s.Access.allows(sess, n.acl.GetRead()) { // so exists would tell it as much
			r.RefusedBy = n.zkACLTag()
		}
		needsFetch := r.Code == pb.ZKCode_ZK_OK && op.Kind == pb.ZKOp_GET_DATA && n.spilled() && n.generation > op.KnownAt
		if needsFetch && rd.isOverLimit(payload+n.size()) {
			zk.Results = withinLimit(zk.Results[:wholeRequests], op, payload+n.size())
			break
		}
		if needsFetch && !fetched(path).supply(n) {
			if i == 0 {
				return ZKReading{Spilled: path, Work: rd.work}
			}
			break
		}
		if r.Code == pb.ZKCode_ZK_OK && rd.read(op, path, n, &r) {
			s.fillZKStat(&stat, n)
			r.Stat = &stat
		}
		payload += len(r.Data) + len(r.Names) + amendedBytes(r.AmendedNames...)
		if rd.isOverLimit(payload) {
			zk.Results = withinLimit(zk.Results[:wholeRequests], op, payload)
			break
		}
		if i > 0 && payload > zkMultiReadBytes+int(call.Room) {
			break
		}
		zk.Results = r.AppendTo(zk.Results)
		if !op.WithNext {
			wholeRequests = len(zk.Results)
		}
		rd.work += zkReadWork
		isFull := len(zk.Results) >= zkReadBytes || rd.work >= maxFeedWork
		if isFull && !op.WithNext || rd.work >= maxZKReadWork {
			break
		}
	}
	zk.Checksum = zk.ComputeChecksum()
	events, work := s.EventsFor(sess, call)
	return ZKReading{Reply: &pb.Reply{Zk: zk, ZkEvents: events}, Work: work + rd.work + len(zk.Results)/feedBytesPerWork}
}

// isOverLimit is false once the caller has memory for all that a call can bring, since a longer multiRead takes several.
func (rd *zkReader) isOverLimit(payload int) bool {
	limit := int(rd.call.Limit)
	return limit != 0 && limit < zkMultiReadBytes && payload > limit
}

// withinLimit takes the results of the requests before one whose payload, up to an operation, passes the call's limit.
// If there are none it says what that request needs.
func withinLimit(earlier []byte, op *pb.ZKOp, payload int) []byte {
	if len(earlier) > 0 {
		return earlier
	}
	if op.WithNext {
		payload = zkMultiReadBytes
	}
	return (&pb.ZKResult{Needs: uint32(min(payload, zkMultiReadBytes))}).AppendTo(earlier)
}

func (s *View) refuseZKRead(sess *Session, call *pb.ZKCall) *pb.Error {
	s.Sessions.verifyLanes(sess, 0, 1)
	switch {
	case sess.Ending():
		return ErrExpired
	case call.Attachment != sess.attachment(): // mutant:Z2-read
		return errFenced
	}
	return checkMount(call.Mount, s.tree.find(call.Mount))
}

// refuse takes the node at the operation's path, or nil.
func (rd *zkReader) refuse(op *pb.ZKOp, n *node) pb.ZKCode {
	var isAllowed bool
	switch {
	case op.Kind == pb.ZKOp_GET_EPHEMERALS:
		return pb.ZKCode_ZK_OK
	case op.Kind == pb.ZKOp_EXISTS && strings.IndexByte(op.Path, 0) >= 0:
		return pb.ZKCode_ZK_BAD_ARGUMENTS
	case !n.isZK():
		return pb.ZKCode_ZK_NO_NODE
	case !rd.state.Access.allows(rd.session, n.acl.GetRead()): // so ZooKeeper's ACL takes no work to judge // mutant:A1-allowsZK
	case op.Kind == pb.ZKOp_EXISTS, hasPassedACL(op, n):
		isAllowed = true
	case len(op.Data) > 0 && bytes.Equal(op.Data, n.zkACLTag()): // it refused an earlier call of the same request
	case op.Kind == pb.ZKOp_GET_ACL:
		isAllowed = rd.allows(n, pb.ZKPermRead|pb.ZKPermAdmin)
	default:
		isAllowed = rd.allows(n, pb.ZKPermRead)
	}
	rd.work += len(n.zk.acl) / feedBytesPerWork
	if !isAllowed {
		return pb.ZKCode_ZK_NO_AUTH
	}
	return pb.ZKCode_ZK_OK
}

// hasPassedACL reports whether an earlier call of the same request passed the ZooKeeper ACL that the node still has.
// To judge thousands again would take more work than one call may do.
func hasPassedACL(op *pb.ZKOp, n *node) bool {
	return n.instance <= op.KnownAt && op.Version != 0 && op.Version == n.zk.aversion+1
}

// zkACLTag is a ZKResult's RefusedBy. No other ACL at the node's path has had the same.
func (n *node) zkACLTag() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, n.instance), uint64(uint32(n.zk.aversion)))
}

func (rd *zkReader) allows(n *node, rights int32) bool {
	key := zkVerdictKey{n.zk.acl, n.acl.GetRead(), rights}
	verdict, isKnown := rd.verdicts[key]
	if isKnown {
		return verdict
	}
	verdict = rd.state.Access.allowsZK(rd.session, rd.call, n, rights)
	rd.work += len(key.acl) / zkReadWork
	if key.acl != "" && len(rd.call.Ops) > 1 {
		if rd.verdicts == nil {
			rd.verdicts = map[zkVerdictKey]bool{}
		}
		rd.verdicts[key] = verdict
	}
	return verdict
}

// read fills in all of a result but its Stat, and reports whether it has one.
func (rd *zkReader) read(op *pb.ZKOp, path string, n *node, r *pb.ZKResult) (hasStat bool) {
	if rd.relist(op, path, n, r) {
		return true
	}
	rd.continueKnown(op, path, n, r)
	if r.Continues && (op.After == "" || op.Kind == pb.ZKOp_GET_DATA) {
		return true
	}
	switch op.Kind {
	case pb.ZKOp_GET_EPHEMERALS:
		rd.ephemerals(op.Path, op.After, r)
		return false
	case pb.ZKOp_COUNT_DESCENDANTS:
		rd.countDescendants(path, n, op.After, r)
		return false
	case pb.ZKOp_GET_CHILDREN:
		rd.children(path, n, op.After, r)
	case pb.ZKOp_GET_DATA:
		rd.state.tree.verifyContents(path, n)
		r.Data = n.sharedContents()
		if r.Data == nil && !n.zk.nullData {
			r.Data = []byte{}
		}
	case pb.ZKOp_GET_ACL:
		if n.zk.acl.allows(rd.call.Identities, pb.ZKPermAdmin) {
			r.Acl = n.zk.acl.grants()
		} else {
			r.Acl = n.zk.acl.withoutDigests()
		}
	default:
	}
	return true
}

func (rd *zkReader) children(path string, n *node, after string, r *pb.ZKResult) {
	if n.zk.children == 0 {
		return
	}
	for child := range rd.state.tree.publishedChildren(path, after) {
		r.AddName(child.Name)
		if len(r.Names) >= zkNamesBytes {
			r.Next = strings.Clone(child.Name)
			break
		}
	}
	rd.work += int(r.Count) / packedPerEntry
	if after == "" && r.Next == "" && r.Count != n.childCount() {
		rd.state.corruption.report("%q lists %d of its %d children", path, r.Count, n.childCount())
	}
}

func (rd *zkReader) ephemerals(prefix, from string, r *pb.ZKResult) {
	mount := rd.call.Mount
	if trimmed := strings.TrimSpace(prefix); trimmed == "" || trimmed == name.Root {
		prefix = ""
	}
	visitedBytes := 0
	for path := range rd.session.ephemerals.from(from) {
		if visitedBytes += len(path); visitedBytes > zkNamesBytes {
			r.Next = path
			return
		}
		rd.work++
		if name.IsWithin(path, mount) && strings.HasPrefix(path[len(mount):], prefix) {
			r.AddName(path[len(mount):])
		}
	}
}

// countDescendants relies on all that is deeper than the children being one stretch of the index.
// It fails if the cell's ACLs hide any of them from the caller.
func (rd *zkReader) countDescendants(path string, n *node, after string, r *pb.ZKResult) {
	prefix := path + "/"
	from := childKey{path: prefix + "/"}
	if after == "" {
		r.Count = n.childCount()
	} else if name.CheckLong(after) == nil {
		from = childAt(after)
	}
	listable, visited := path, 0
	sub := subscriber{access: &rd.state.Access, session: rd.session, root: path, isAtZKPort: true}
	rd.state.tree.index.ascend(from, func(k childKey, _ childKind) bool {
		if !strings.HasPrefix(k.parent(), prefix) {
			return false
		}
		if k.parent() != listable {
			listable = strings.Clone(k.parent())
			visited += packedPerEntry * strings.Count(listable, "/")
			if sub.highestUnlistable(listable) != "" {
				r.Code = pb.ZKCode_ZK_NO_AUTH
				r.Count = 0
				return false
			}
		}
		if visited += 1 + len(k.path)/feedBytesPerWork; visited > zkCountedPage {
			r.Next = strings.Clone(k.path)
			return false
		}
		if !rd.state.tree.isStaged(k.path) {
			r.Count++
		}
		return true
	})
	rd.work += visited / packedPerEntry
}
