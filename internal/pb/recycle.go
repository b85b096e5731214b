package pb

// A master makes tens of thousands of batches a second, and most are encoded within a few milliseconds. New memory for each is in none
// of the processor's caches, and brings the next collection nearer. So a batch's memory is used again once it has been encoded.
//
// A batch owns its Renewed, its Versions and its Replies. It shares all else, such as the Reply in each of those, and Clear only lets go of that.

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/tallowmere/bastion/internal/prefetch"
)

// A batch keeps room for so many replies or versions, and so many renewals, at most.
const (
	keptReplies  = MaxUplinkCalls
	keptRenewals = 1024
)

// There is a pool for each kind, since they have different parts.
var urgentBatches, bulkBatches sync.Pool

func batchPool(bulk bool) *sync.Pool {
	if bulk {
		return &bulkBatches
	}
	return &urgentBatches
}

// NewDownlink returns a batch that says nothing. It may have a Renewed or Versions that is empty.
func NewDownlink(bulk bool) *Downlink {
	d, _ := batchPool(bulk).Get().(*Downlink)
	if d == nil {
		d = &Downlink{}
	}
	d.Bulk = bulk
	prefetch.Object(d.Renewed)
	prefetch.Object(d.Versions)
	d.prefetchSpareReplies()
	return d
}

// prefetchSpareReplies asks for those that the next calls of AddReply will use, which another core has cleared.
func (d *Downlink) prefetchSpareReplies() {
	const ahead = 3
	for _, r := range prefetch.FirstPart(d.Replies[len(d.Replies):cap(d.Replies)], ahead) {
		prefetch.Start(r, unsafe.Sizeof(*r)+2*8) // and its first caller
	}
}

// Recycle gives the batch to a later NewDownlink. Nothing may use it again, nor any part that it owns.
func (d *Downlink) Recycle() {
	pool := batchPool(d.Bulk)
	d.Clear()
	pool.Put(d)
}

// Clear empties the batch, and keeps the memory that it owns.
func (d *Downlink) Clear() {
	renewed, versions, replies := d.Renewed, d.Versions, d.Replies
	*d = Downlink{}
	if renewed != nil && cap(renewed.Sessions) <= keptRenewals {
		*renewed = KeepAlives{Sessions: renewed.Sessions[:0], Stamps: renewed.Stamps[:0]}
		d.Renewed = renewed
	}
	if v := versions; v != nil && cap(v.Ids) <= keptReplies {
		*v = Versions{Clients: v.Clients[:0], Ids: v.Ids[:0], Versions: v.Versions[:0], Cacheable: v.Cacheable[:0]}
		d.Versions = v
	}
	if cap(replies) > keptReplies {
		return
	}
	for i, r := range replies {
		if cap(r.Ids) > keptReplies {
			replies[i] = nil
			continue
		}
		*r = Replies{Clients: r.Clients[:0], Ids: r.Ids[:0]}
	}
	d.Replies = replies[:0]
}

// DropSpareRoom is for a batch that may wait for long, and is charged only for what it says.
func (d *Downlink) DropSpareRoom() {
	clear(d.Replies[len(d.Replies):cap(d.Replies)])
	if r := d.Renewed; r != nil {
		d.Renewed = &KeepAlives{Sessions: slices.Clone(r.Sessions), Stamps: slices.Clone(r.Stamps)}
	}
	if len(d.Versions.GetIds()) == 0 {
		d.Versions = nil
	}
}

// AddReply adds a reply for one caller.
func (d *Downlink) AddReply(reply *Reply, client, id uint64) *Replies {
	n := len(d.Replies)
	d.Replies = slices.Grow(d.Replies, 1)[:n+1]
	if d.Replies[n] == nil {
		m := &struct { // one allocation, not three
			replies    Replies
			client, id [1]uint64
		}{}
		m.replies = Replies{Clients: m.client[:0], Ids: m.id[:0]}
		d.Replies[n] = &m.replies
	}
	d.prefetchSpareReplies()
	r := d.Replies[n]
	r.Reply = reply
	r.Clients = append(r.Clients, client)
	r.Ids = append(r.Ids, id)
	return r
}

// AddVersion adds the answer to a read whose bytes are at the other end already.
func (d *Downlink) AddVersion(client, id, version uint64, cacheable bool) {
	if d.Versions == nil {
		d.Versions = &Versions{}
	}
	v := d.Versions
	v.Clients, v.Ids = append(v.Clients, client), append(v.Ids, id)
	v.Versions, v.Cacheable = append(v.Versions, version), append(v.Cacheable, cacheable)
}

// ExpectRenewed makes room for so many more renewals in the short form.
func (d *Downlink) ExpectRenewed(n int) {
	if d.Renewed == nil {
		d.Renewed = &KeepAlives{}
	}
	d.Renewed.Sessions = slices.Grow(d.Renewed.Sessions, n)
	d.Renewed.Stamps = slices.Grow(d.Renewed.Stamps, n)
}
