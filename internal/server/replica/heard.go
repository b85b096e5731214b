package replica

// Only a disk that a restore prepared has the old cell's addresses, and the founders may differ in those, and in the
// old cells' ids. So each member tells its callers all that it knows of both, and saves all that it is told.
//
// Whom a call halts depends on the ids alone: an address only decides whether two cells meet. Each id comes from a
// founder of this very cell, by way of members that had the same cell id. So whatever it halts, that founder would have.

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// offerFormer reports whether keepFormer will take the news. It never waits, so the caller must offer again.
func (r *Replica) offerFormer(news *pb.PeerFormer) bool {
	if news.Cell == 0 || news.Cell != r.cell.Load() {
		return false
	}
	select {
	case r.formerNews <- news:
		return true
	default:
		return false
	}
}

// withHeardAncestors adds to a lineage the ids that only other founders had.
func (r *Replica) withHeardAncestors(own *pb.Welcome) *pb.Welcome {
	if len(own.Ancestors) < 2 { // it is no restoration, or has yet to be sent a snapshot
		return own
	}
	known := r.former.Load()
	if known != nil && known.Cell != own.CellId {
		return own
	}
	if len(without(own.Ancestors, known.GetIds())) > 0 {
		r.offerFormer(&pb.PeerFormer{Cell: own.CellId, Ids: own.Ancestors})
	}
	if more := without(known.GetIds(), own.Ancestors); len(more) > 0 {
		own.Ancestors = slices.Concat(own.Ancestors[:1], more, own.Ancestors[1:]) // the first and the last give the incarnation
	}
	return own
}

// keepFormer gathers the news, calls each address in it, and saves it. In a cell that was not restored there is none.
func (r *Replica) keepFormer() {
	var known, saved *pb.PeerFormer
	var isSilenced bool
	for {
		var news *pb.PeerFormer
		select {
		case news = <-r.formerNews:
		case <-r.ctx.Done():
			return
		}
		if known == nil {
			var prepared *pb.PeerFormer
			prepared, saved, isSilenced = r.readFormer(news.Cell)
			news = mergeFormer(mergeFormer(prepared, saved), news)
		} else if news.Cell != known.Cell {
			continue
		}
		next := mergeFormer(known, news)
		if isSilenced {
			next.Addrs = nil
		}
		if isSameFormer(next, known) {
			continue
		}
		r.former.Store(next)
		r.callFormerAddrs(without(next.Addrs, known.GetAddrs()), time.Unix(next.RestoredAt, 0))
		known = next
		// With no addresses, an earlier release restored it, and the founders had the same ids. That release may return, and knows no such file.
		if (len(known.Addrs) > 0 || isSilenced) && !isSameFormer(known, saved) {
			r.saveFormer(known)
		}
	}
}

// readFormer returns what a restore wrote, what was heard before in this cell, and whether an operator has asked for no calls.
func (r *Replica) readFormer(cell uint64) (prepared, saved *pb.PeerFormer, isSilenced bool) {
	addrs, restoredAt, err := r.disk.dir.FormerAddrs()
	if err != nil {
		r.cfg.Logger.Error("cannot read the addresses of the cell that this one was restored from", "error", err)
	} else if len(addrs) > 0 {
		prepared = &pb.PeerFormer{Cell: cell, Addrs: addrs, RestoredAt: restoredAt.Unix()}
	} else {
		isSilenced = !restoredAt.IsZero()
	}
	heard, err := r.disk.dir.Heard()
	if err != nil {
		r.cfg.Logger.Error("cannot read what was heard of the cell that this one was restored from", "error", err)
	} else if heard.Cell == cell {
		saved = &pb.PeerFormer{Cell: cell, Addrs: heard.Addrs, Ids: heard.IDs, RestoredAt: heard.RestoredAt}
	}
	return prepared, saved, isSilenced
}

// saveFormer leaves a failure to the next start, at which the other members tell it all again.
func (r *Replica) saveFormer(known *pb.PeerFormer) {
	err := r.disk.dir.SetHeard(storage.Heard{Cell: known.Cell, Addrs: known.Addrs, IDs: known.Ids, RestoredAt: known.RestoredAt})
	if err != nil && r.ctx.Err() == nil {
		r.cfg.Logger.Error("cannot save what was heard of the cell that this one was restored from", "error", err)
	}
}

// mergeFormer takes two of one cell, either of which may be nil.
func mergeFormer(a, b *pb.PeerFormer) *pb.PeerFormer {
	return &pb.PeerFormer{
		Cell:       cmp.Or(a.GetCell(), b.GetCell()),
		Addrs:      union(a.GetAddrs(), b.GetAddrs()),
		Ids:        union(a.GetIds(), b.GetIds()),
		RestoredAt: max(a.GetRestoredAt(), b.GetRestoredAt()),
	}
}

func isSameFormer(a, b *pb.PeerFormer) bool {
	return slices.Equal(a.GetAddrs(), b.GetAddrs()) && slices.Equal(a.GetIds(), b.GetIds())
}

func union[T cmp.Ordered](a, b []T) []T {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

func without[T comparable](all, unwanted []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return slices.Contains(unwanted, x) })
}
