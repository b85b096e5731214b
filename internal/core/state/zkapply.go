package state

// A change of ZooKeeper's is an attach, or a run of multis that each succeed or fail alone.

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxZKACLBytes bounds the ACLs that one multi may look at and store. A run ends once
	// it has passed that. It decides what an entry does, so it is fixed for each cell version.
	maxZKACLBytes = 1 << 20

	// zkOpWork is the Work of an operation that makes or deletes a node.
	zkOpWork = 3
	// The most that a write's result takes, and that its Stat and sequence number add.
	zkResultBytes = 16
	zkStatBytes   = 128
)

var errFenced = pb.Errorf(pb.Code_STALE, "the session has moved to another connection")

// attachment is kept in the reply of lane 0, which all of a session's ZKCalls use. So is its note.
func (sess *Session) attachment() uint64 {
	if len(sess.lanes) == 0 {
		return 0
	}
	return sess.lanes[0].reply().Zk.GetAttachment()
}

// withNote puts the session's note before some encoded results.
func (sess *Session) withNote(results []byte) []byte {
	if len(sess.lanes) == 0 {
		return results
	}
	if note := sess.lanes[0].whole.GetZk().NoteResults(); note != nil { // mutant:Z6-kept
		return slices.Concat(note, results)
	}
	return results
}

// withAttachment returns the reply for lane 0 to remember in place of one that lacks the attachment.
func (sess *Session) withAttachment(r *pb.Reply) *pb.Reply {
	if attachment := sess.attachment(); attachment != 0 {
		r = r.For(r.Id)
		r.Zk = &pb.ZKReply{Attachment: attachment, Results: sess.withNote(nil)}
	}
	return r
}

// priorZKReply is PriorReply for a ZKCall. A fenced connection's leaves no trace in the lane,
// where its number could shut out the new connection's. To repeat an attach does no harm.
func (sess *Session) priorZKReply(c *pb.Command) *pb.Reply {
	switch call := c.Change.Zk; {
	case call.Attach:
		return nil
	case call.Attachment != sess.attachment(): // mutant:Z2-write
		return &pb.Reply{Id: c.Request, Error: errFenced}
	}
	return sess.replyInLane(c)
}

// FencedCloseVersion is the cell version from which an entry refuses the close of an earlier connection. Before it only the master does.
const FencedCloseVersion = 7

// connectionIDs is more requests than a connection makes between two changes. Each begins to count at a random number of 62 bits.
const connectionIDs = 1 << 40

// RefuseClose returns an error if the command is a close from a connection that has been fenced (Z2).
// A proxy of an earlier release sends no pb.ZKClose, so there only the request's number can show that.
func (sess *Session) RefuseClose(c *pb.Command) *pb.Error {
	if !sess.IsZKClose(c.Change) {
		return nil
	}
	isFenced := c.Change.Fingerprint != sess.attachment()
	if c.Change.Fingerprint == 0 {
		last := sess.lanes[0].reply().Id
		isFenced = c.Request > last && c.Request-last > connectionIDs // the lane refuses a lower one
	}
	if isFenced {
		return errFenced
	}
	return nil
}

// IsZKClose reports whether a change closes a session that a ZooKeeper client has attached to.
func (sess *Session) IsZKClose(c *pb.Change) bool { return c.Close && sess.attachment() != 0 }

// ZKRevision returns the last revision that changed a ZooKeeper node, or zero if there has never been one.
func (s *View) ZKRevision() uint64 { return s.meta.zkRevision }

func (s *State) decideZK(sess *Session, c *pb.Command, out *Outcome) {
	call := c.Change.Zk
	zk := &pb.ZKReply{}
	err := c.Refusal
	switch {
	case err != nil:
	case call.Attach:
		err = s.makeMount(sess, c, out)
	case len(call.Note) > 0:
		zk.Results = pb.Encode(&pb.ZKResults{Note: call.Note})
	default:
		zk.Results, err = s.applyZKRun(sess, c, out)
	}
	if !out.Redo {
		out.Reply = &pb.Reply{Id: c.Request, Fingerprint: c.Change.Fingerprint, Error: err, Zk: zk}
	}
}

func (s *State) concludeZK(sess *Session, c *pb.Command, out *Outcome) {
	attaches, zk := c.Change.Zk.Attach, out.Reply.Zk
	zk.Attachment = sess.attachment()
	if attaches && out.Reply.Error == nil {
		zk.Attachment = s.meta.nextRevision()
		zk.Session = sess.ID
		zk.Lease = int64(sess.Lease)
	}
	if zk.NoteResults() == nil {
		zk.Results = sess.withNote(zk.Results)
	}
	zk.Zxid = s.meta.zkRevision
	zk.Checksum = zk.ComputeChecksum()
	remembered := out.Reply
	if c.BriefError && out.Reply.Error == nil && HasLongZKResults(c.Change.Zk) && s.MayForgetZKResults(c.Change.Zk) {
		remembered = &pb.Reply{Id: c.Request, Fingerprint: c.Change.Fingerprint, Error: errResultsForgotten}
		remembered.Zk = &pb.ZKReply{Attachment: zk.Attachment, Results: sess.withNote(nil)}
	}
	if out.Reply.Error == nil || !attaches { // the lane is still the earlier connection's
		s.Sessions.finish(sess, c, remembered)
	}
}

func (s *State) makeMount(sess *Session, c *pb.Command, out *Outcome) *pb.Error {
	d := s.planner.newDraft(sess)
	err := d.mount(c.Change.Zk.Mount)
	if err == nil {
		err = cmp.Or(d.checkQuota(), d.checkCap())
	}
	d.verify(true)
	if err == nil {
		out.Redo = !s.commitZK(d, c, out)
	}
	return err
}

// applyZKRun returns the encoded results. It stops before a multi that it may not make yet (C2), which is a Redo only if that is the first.
func (s *State) applyZKRun(sess *Session, c *pb.Command, out *Outcome) (results []byte, err *pb.Error) {
	call := c.Change.Zk
	if err := checkMount(call.Mount, s.planner.find(call.Mount, new(node))); err != nil {
		return nil, err
	}
	results = s.zkResults[:0]
	aclBytes := 0
	for multi := range call.Multis() {
		d := zkDraft{draft: s.planner.newDraft(sess), call: call}
		more, ok := d.multi(results, multi)
		d.verify(!ok)
		if ok && !s.commitZK(d.draft, c, out) {
			out.Redo = len(results) == 0
			break
		}
		results = more
		if aclBytes += d.aclBytes; aclBytes > maxZKACLBytes {
			break
		}
	}
	s.zkResults = results
	return slices.Clone(results), nil
}

// multi drafts the operations, and appends a result for each. It reports whether all succeeded.
func (d *zkDraft) multi(results []byte, ops []*pb.ZKOp) (_ []byte, ok bool) {
	before := len(results)
	var stat pb.ZKStat
	zxid := d.drafter.zkRevision()
	if slices.ContainsFunc(ops, func(op *pb.ZKOp) bool { return op.Kind != pb.ZKOp_CHECK }) {
		zxid = d.revision
	}
	for i, op := range ops {
		made, n, code := d.do(op)
		if d.aclBytes > maxZKACLBytes {
			code = pb.ZKCode_ZK_QUOTA_EXCEEDED
		}
		if code != pb.ZKCode_ZK_OK {
			return d.appendFailure(results[:before], len(ops), i, code), false
		}
		r := pb.ZKResult{Zxid: zxid, Path: made}
		if n != nil {
			d.state.fillZKStat(&stat, n)
			r.Stat = &stat
		}
		results = r.AppendTo(results)
	}
	if d.checkQuota() != nil || d.checkCap() != nil { // mutant:Q1-multi
		return d.appendFailure(results[:before], len(ops), len(ops)-1, pb.ZKCode_ZK_QUOTA_EXCEEDED), false
	}
	return results, true
}

// appendFailure appends the results of a multi of so many operations, one of which has failed.
func (d *zkDraft) appendFailure(results []byte, ops, failed int, code pb.ZKCode) []byte {
	r := pb.ZKResult{Zxid: d.drafter.zkRevision()}
	for i := range ops {
		if i == failed {
			r.Code = code
		} else if i > failed {
			r.Code = pb.ZKCode_ZK_RUNTIME_INCONSISTENCY
		}
		results = r.AppendTo(results)
	}
	return results
}

// commitZK makes a draft's changes to ZooKeeper nodes, if it has any. It reports false as mayCommit does.
func (s *State) commitZK(d *draft, c *pb.Command, out *Outcome) (ok bool) {
	if !d.changesZK {
		return true
	}
	if !s.mayCommit(d, c, true, out) { // mutant:C2-commitZK
		return false
	}
	s.commit(d)
	out.KeptWriters = out.KeptWriters || d.keepsWriters
	return true
}

// zkTouches is Touches for a ZKCall. It makes no draft, and so misses sequential names and changes of readers, which a Redo then finds.
func (s *View) zkTouches(sess *Session, call *pb.ZKCall) (names []string) {
	isMounted := call.Attach && s.tree.has(call.Mount)
	if (s.meta.writesBlocked || s.meta.locksBlocked) && !isMounted { // mutant:R1-zkTouches
		names = append(names, call.Mount) // only a change that touches some name waits for the old cell's leases (R1)
	}
	if s.Interests.count == 0 {
		return names
	}
	for _, op := range call.Ops {
		path := mounted(call.Mount, op.Path)
		note := func(of string) {
			if !s.Interests.hasNone(of) && s.mayWriteZK(sess, path) {
				names = append(names, of)
			}
		}
		switch {
		case path == "":
		case op.Kind == pb.ZKOp_SET_DATA:
			note(path)
		case op.Kind == pb.ZKOp_CREATE || op.Kind == pb.ZKOp_DELETE:
			dir, _ := name.Split(path)
			note(path)
			note(name.Listing(path))
			note(path[:len(dir)+1])
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// mayWriteZK reports whether a session owns, or the cell's ACLs let it write, a ZooKeeper node or, if that is absent, its parent.
func (s *View) mayWriteZK(sess *Session, path string) bool {
	n := s.tree.get(path)
	if n == nil && path != "" {
		dir, _ := name.Split(path)
		n = s.tree.get(dir)
	}
	return n.isZK() && (n.owner == sess.Token || s.Access.allows(sess, n.acl.GetWrite()))
}

// MayWriteZK reports whether a call, which may be nil, is of a principal that may write where it begins, or at its mount.
func (s *View) MayWriteZK(sess *Session, call *pb.ZKCall) bool {
	return len(call.GetOps()) > 0 && (s.mayWriteZK(sess, call.Mount) || s.mayWriteZK(sess, mounted(call.Mount, call.Ops[0].Path)))
}

// HasMount reports whether there is a node at a call's mount, so that an attach would make none.
func (s *View) HasMount(call *pb.ZKCall) bool { return s.tree.has(call.Mount) }

// FindsZKNode reports whether a call, which may be nil, begins with a node that exists and that its principal may write.
func (s *View) FindsZKNode(sess *Session, call *pb.ZKCall) bool {
	if len(call.GetOps()) == 0 {
		return false
	}
	path := mounted(call.Mount, call.Ops[0].Path)
	return s.tree.has(path) && s.mayWriteZK(sess, path)
}

// ZKResultBytes returns the most that the results of a change's call, which may be nil, can add to its lane.
func ZKResultBytes(call *pb.ZKCall) (bytes int) {
	for _, op := range call.GetOps() {
		bytes += zkResultBytes
		if op.Kind != pb.ZKOp_DELETE && op.Kind != pb.ZKOp_CHECK {
			bytes += zkStatBytes + len(op.Path)
		}
	}
	if note := call.GetNote(); len(note) > 0 {
		bytes += zkResultBytes + len(note)
	}
	return bytes
}

// zkWork is Work for a call. A setData on its own is a small write, unless many identities are tried against its ACL.
func zkWork(call *pb.ZKCall) int {
	const usualIdentities = 3 // an address, a certificate and a password
	if len(call.Identities) > usualIdentities {
		return zkOpWork * call.Parts()
	}
	work := zkOpWork * (call.Parts() - len(call.Identities))
	for multi := range call.Multis() {
		if len(multi) == 1 && multi[0].Kind == pb.ZKOp_SET_DATA {
			work -= zkOpWork - 1
		}
	}
	return max(work-1, 0)
}

// zkNeedsSpace is NeedsSpace for a call.
func zkNeedsSpace(call *pb.ZKCall) bool {
	size := 0
	for _, op := range call.Ops {
		if len(op.Data) > 0 && !op.IsEphemeral() {
			return true
		}
		if op.Kind != pb.ZKOp_DELETE && op.Kind != pb.ZKOp_CHECK {
			size += looseOverhead + len(call.Mount) + op.SizeVT()
		}
	}
	return size > maxReserveUse
}

// zkReplyBytes returns the memory that a lane takes for a reply, which may be nil.
func zkReplyBytes(r *pb.ZKReply) int {
	const overhead = 192
	if r == nil {
		return 0
	}
	return overhead + len(r.Results)
}
