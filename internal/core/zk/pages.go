package zk

// An answer is of one moment, however many calls it takes (Z5). The master brings the earlier pages of a result up to date with each
// later one. A multiRead whose results are of several moments is asked again, and is then sent only what has changed.
// If that is too much for one call, the next may bring about three times as much.

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxReply bounds the memory of one request's results. By default ZooKeeper's own client takes no reply of over 1 MiB.
	maxReply = 32 << 20
	// maxCallReply is more than the results of one call take.
	maxCallReply = 2 * pb.MaxZKData
	// maxRestarts is how often a result of several pages is begun again, or a multiRead is asked again.
	maxRestarts = 8
	grantCost   = 128 // also that of an amended name
)

// pages puts together a result that the master gives in parts.
type pages struct {
	soFar    *pb.ZKResult
	restarts int
}

// resultCost takes a result that may be nil.
func resultCost(r *pb.ZKResult) int {
	return r.SizeVT() + (len(r.GetAcl())+len(r.GetAmendedNames()))*grantCost
}

// takeResult takes the result of a request's next operation, or a page of it, and reports whether that is now whole.
func (c *conn) takeResult(q *request, r *pb.ZKResult, zxid uint64) bool {
	i := len(q.results)
	if q.class() == read {
		r.Zxid = zxid
		q.rightsRevision = r.RightsRevision
		q.spareInterests = r.SpareInterests
	}
	known := q.pages.soFar
	if known == nil && i < len(q.earlier) {
		known = q.earlier[i]
		q.earlier[i] = nil
	}
	r = q.pages.join(known, r)
	if q.resultsCost+resultCost(r)-resultCost(known) > maxReply {
		r = &pb.ZKResult{Code: pb.ZKCode_ZK_MARSHALLING_ERROR, Zxid: zxid, RightsRevision: q.rightsRevision}
	}
	if !c.holdResult(q, resultCost(r)-resultCost(known)) {
		return false
	}
	if r == nil || r.Next != "" {
		q.pages.soFar = r
		q.askBeyond(i, r)
		return false
	}
	q.pages = pages{}
	q.results = append(q.results, withAmendedNames(r))
	return true
}

// askBeyond has a read ask for just what a result, which may be nil, lacks. The old operation may still be in use.
func (q *request) askBeyond(i int, known *pb.ZKResult) {
	op := &pb.ZKOp{Kind: q.Ops[i].Kind, Path: q.Ops[i].Path, WithNext: q.Ops[i].WithNext, Data: known.GetRefusedBy()}
	if known != nil && known.Code == pb.ZKCode_ZK_OK {
		op.After = known.Next
		op.KnownAt = known.Zxid
		if known.Stat != nil {
			op.Version = known.Stat.Aversion + 1
		}
	}
	q.Ops[i] = op
}

// join adds what was known, which may be nil, to a page. It returns nil if the result must be begun again.
func (p *pages) join(known, page *pb.ZKResult) *pb.ZKResult {
	switch {
	case known == nil, page.Code != pb.ZKCode_ZK_OK:
	case page.Continues, p.soFar != nil && isUnchanged(known, page):
		page.Data = known.Data
		page.Names = append(known.Names, page.Names...)
		page.AmendedNames = append(known.AmendedNames, page.AmendedNames...)
		page.Count += known.Count + uint32(page.AmendedCount)
	case p.soFar == nil:
	case p.restarts == maxRestarts:
		return &pb.ZKResult{Code: jute.CodeTimeout, Zxid: page.Zxid, RightsRevision: page.RightsRevision}
	default:
		p.restarts++
		return nil
	}
	return page
}

// isUnchanged judges two pages without the master's help, which a new one or one of an earlier release cannot give.
func isUnchanged(earlier, later *pb.ZKResult) bool {
	return earlier.Zxid == later.Zxid || later.Stat != nil && earlier.Stat.GetPzxid() == later.Stat.Pzxid // mutant:Z-pages
}

// withAmendedNames makes a whole result's amendments.
func withAmendedNames(r *pb.ZKResult) *pb.ZKResult {
	if len(r.AmendedNames) == 0 {
		return r
	}
	exists := map[string]bool{}
	for _, e := range r.AmendedNames {
		exists[e.Path] = e.Kind == pb.ZKEvent_CREATED
	}
	whole := &pb.ZKResult{Zxid: r.Zxid, RightsRevision: r.RightsRevision, Stat: r.Stat}
	for rest := r.Names; len(rest) > 0; {
		end := jute.LengthSize + binary.BigEndian.Uint32(rest)
		name := string(rest[jute.LengthSize:end])
		if _, isAmended := exists[name]; !isAmended {
			whole.AddName(name)
		}
		rest = rest[end:]
	}
	for _, name := range slices.Sorted(maps.Keys(exists)) {
		if exists[name] {
			whole.AddName(name)
		}
	}
	return whole
}

// isTorn reports whether a read's results are of several moments.
func (q *request) isTorn() bool {
	return slices.ContainsFunc(q.results, func(r *pb.ZKResult) bool {
		return r.Zxid != q.zxid || r.RightsRevision != q.rightsRevision
	})
}

// reread prepares to ask for all of a request's reads again, unless that has been done too often.
func (q *request) reread() (ok bool) {
	if q.rereads == maxRestarts {
		q.Refusal = jute.CodeTimeout
		return false
	}
	q.rereads++
	q.earlier = q.results
	q.results = nil
	for i, r := range q.earlier {
		q.askBeyond(i, r)
	}
	return true
}

// room returns how much more than usual a call may bring. It replaces results that are already charged for, so those bound it.
func (q *request) room() uint32 {
	if q.rereads < 2 {
		return 0
	}
	return uint32(min(q.resultsCost, pb.MaxZKRoom))
}
