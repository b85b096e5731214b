package zk

import (
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxReply bounds the memory of one request with its results. By default ZooKeeper's own client takes no reply of over 1 MiB.
	maxReply = 32 << 20
	// maxRestarts is how often a listing of several pages is begun again because it has changed.
	maxRestarts = 8
	grantCost   = 128
)

// pages puts together a result that the master gives in parts.
type pages struct {
	soFar    *pb.ZKResult
	restarts int
}

// takeResult takes the result of a request's next operation, or a page of it, and reports whether that is now whole.
func (c *conn) takeResult(q *request, r *pb.ZKResult) bool {
	size := r.SizeVT() + len(r.Acl)*grantCost
	if q.cost+size > maxReply {
		q.pages = pages{}
		q.results = append(q.results, &pb.ZKResult{Code: pb.ZKCode_ZK_MARSHALLING_ERROR})
		return true
	}
	if !c.hold(size) {
		return false
	}
	q.cost += size
	i := len(q.results)
	whole, after := q.pages.add(r)
	if whole == nil {
		q.Ops[i] = &pb.ZKOp{Kind: q.Ops[i].Kind, Path: q.Ops[i].Path, After: after} // the last may still be in use
		return false
	}
	q.pages = pages{}
	q.results = append(q.results, whole)
	return true
}

// add returns the whole result, or else where the next page is to begin.
func (p *pages) add(page *pb.ZKResult) (whole *pb.ZKResult, after string) {
	switch {
	case page.Code != pb.ZKCode_ZK_OK:
		return page, ""
	case p.soFar == nil:
	case p.soFar.Stat.GetPzxid() == page.Stat.GetPzxid(): // mutant:Z-pages
		page.Names = append(p.soFar.Names, page.Names...)
		page.Count += p.soFar.Count
	case p.restarts == maxRestarts:
		return &pb.ZKResult{Code: jute.CodeTimeout}, ""
	default:
		*p = pages{restarts: p.restarts + 1}
		return nil, ""
	}
	if page.Next == "" {
		return page, ""
	}
	p.soFar = page
	return nil, page.Next
}
