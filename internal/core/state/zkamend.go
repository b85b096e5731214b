package state

// An answer that takes several calls must be of one moment, which is that of the last. To begin again at every change would
// starve it. So each call says as of when it has the earlier parts, and is told how those have changed since.

import (
	"cmp"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxAmendedBytes keeps a page of names within a frame.
const maxAmendedBytes = 512 << 10

// A listing of fewChildren costs less to give again than to amend.
const fewChildren = 32

func amendedBytes(names ...*pb.ZKEvent) (bytes int) {
	const overhead = 8
	for _, e := range names {
		bytes += overhead + len(e.Path)
	}
	return bytes
}

// relist gives a listing that has changed again, if the call has room and it is of one page.
// To amend each of many would take too much work, for each must look through all the changes.
func (rd *zkReader) relist(op *pb.ZKOp, path string, n *node, r *pb.ZKResult) (ok bool) {
	hasChanged := op.Kind == pb.ZKOp_GET_CHILDREN && op.KnownAt != 0 && n.zk.pzxid > op.KnownAt
	if !hasChanged || rd.call.Room == 0 || op.After != "" {
		return false
	}
	var page pb.ZKResult
	if rd.children(path, n, "", &page); page.Next != "" {
		return false
	}
	r.Names = page.Names
	r.Count = page.Count
	return true
}

// continueKnown brings what the caller has of a result up to the present, if it can.
func (rd *zkReader) continueKnown(op *pb.ZKOp, path string, n *node, r *pb.ZKResult) {
	switch {
	case op.KnownAt == 0:
	case op.Kind == pb.ZKOp_GET_DATA:
		r.Continues = n.generation <= op.KnownAt
	case op.Kind == pb.ZKOp_GET_CHILDREN && n.zk.pzxid <= op.KnownAt:
		r.Continues = true
	case op.After != "", op.Kind == pb.ZKOp_GET_CHILDREN && n.zk.children > fewChildren:
		r.Continues = rd.amend(op, path, r)
	}
}

// amend adds the nodes that have come to the earlier pages, or gone from them. It reports whether those are all.
func (rd *zkReader) amend(op *pb.ZKOp, path string, r *pb.ZKResult) (ok bool) {
	s := rd.state
	if op.KnownAt < s.zkEvents.floor || op.Kind == pb.ZKOp_COUNT_DESCENDANTS && name.CheckLong(op.After) != nil {
		return false
	}
	size := 0
	for revision := range s.zkEventsAfter(op.KnownAt) {
		rd.work += len(revision) / feedBytesPerWork
		for e := range revision.zkEvents {
			rd.work++
			if e.kind == zkSubtreeCame && op.Kind == pb.ZKOp_COUNT_DESCENDANTS && name.IsWithin(e.path, path) {
				r.AmendedCount = 0
				return false
			}
			listed, ok := rd.inEarlierPages(op, path, e)
			switch {
			case !ok:
			case op.Kind != pb.ZKOp_COUNT_DESCENDANTS:
				amended := &pb.ZKEvent{Kind: e.kind, Path: listed}
				r.AmendedNames = append(r.AmendedNames, amended)
				size += amendedBytes(amended)
			case e.kind == pb.ZKEvent_CREATED:
				r.AmendedCount++
			default:
				r.AmendedCount--
			}
		}
		if size > maxAmendedBytes || rd.work > maxZKReadWork {
			r.AmendedNames = nil
			return false
		}
	}
	return true
}

// inEarlierPages reports whether an event makes or deletes a node that those may have, and how they would list it.
func (rd *zkReader) inEarlierPages(op *pb.ZKOp, path string, e zkEvent) (listed string, ok bool) {
	if e.kind != pb.ZKEvent_CREATED && e.kind != pb.ZKEvent_DELETED || !name.IsWithin(e.path, rd.call.Mount) {
		return "", false
	}
	dir, base := name.Split(e.path)
	switch op.Kind {
	case pb.ZKOp_GET_CHILDREN:
		return base, dir == path && (op.After == "" || base <= op.After)
	case pb.ZKOp_GET_EPHEMERALS: // a session makes none while it reads (Z3)
		return unmounted(rd.call.Mount, e.path), e.kind == pb.ZKEvent_DELETED && e.path < op.After
	default:
		nextDir, nextBase := name.Split(op.After)
		return "", name.IsWithin(dir, path) && cmp.Or(strings.Compare(dir, nextDir), strings.Compare(base, nextBase)) < 0
	}
}
