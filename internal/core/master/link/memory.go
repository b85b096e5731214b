package link

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/slab"
)

const (
	// listRoom is how many replies, versions or fan-outs a batch has room for at first.
	listRoom = 8
	// itemBytes is about what a batch holds for each session or request that it names.
	itemBytes = 16
	// fanoutBytes is about what it holds for each invalidation, beside the name.
	fanoutBytes = 256
)

// A memory has the slabs of which one queue's batches are made. They are not shared
// between links, so that the backlog of a slow one keeps nothing that was sent on another.
type memory struct {
	batches     slab.Of[pb.Downlink]
	replies     slab.Of[repliesMemory]
	replyLists  slab.Of[*pb.Replies]
	versions    slab.Of[versionsMemory]
	renewed     slab.Of[pb.KeepAlives]
	tokens      slab.Of[uint64]
	stamps      slab.Of[int64]
	fanouts     slab.Of[fanoutMemory]
	fanoutLists slab.Of[*pb.Fanout]
}

type repliesMemory struct {
	pb.Replies
	client, id [1]uint64
}

type versionsMemory struct {
	pb.Versions
	clients, ids, versions [listRoom]uint64
	cacheable              [listRoom]bool
}

type fanoutMemory struct {
	pb.Fanout
	sessions [2]uint64
}

func (m *memory) newReplies(r *pb.Reply, client, id uint64) *pb.Replies {
	one := m.replies.New()
	one.client[0] = client
	one.id[0] = id
	one.Reply, one.Clients, one.Ids = r, one.client[:], one.id[:]
	return &one.Replies
}

func (m *memory) addReplies(batch *pb.Downlink, r *pb.Replies, size int) {
	if batch.Replies == nil {
		batch.Replies = m.replyLists.Take(listRoom)[:0]
	}
	batch.Replies = append(batch.Replies, r)
	m.replies.Charge(size)
	m.replyLists.Charge(size)
	m.batches.Charge(size)
}

func (m *memory) newVersions() *pb.Versions {
	v := m.versions.New()
	v.Clients, v.Ids, v.Versions.Versions, v.Cacheable = v.clients[:0], v.ids[:0], v.versions[:0], v.cacheable[:0]
	return &v.Versions
}

func (m *memory) withCacher(fanouts []*pb.Fanout, message *pb.Invalidation, token uint64) []*pb.Fanout {
	if fanouts == nil {
		fanouts = m.fanoutLists.Take(listRoom)[:0]
	}
	size := itemBytes
	if n := len(fanouts); n == 0 || fanouts[n-1].Invalidation != message {
		one := m.fanouts.New()
		one.Invalidation = message
		one.Sessions = one.sessions[:0]
		fanouts = append(fanouts, &one.Fanout)
		size += fanoutBytes + len(message.Name)
	}
	f := fanouts[len(fanouts)-1]
	f.Sessions = append(f.Sessions, token)
	m.fanouts.Charge(size)
	m.fanoutLists.Charge(size)
	m.batches.Charge(size)
	return fanouts
}

// chargeRest charges for the parts of a finished batch that were not charged as they were added.
func (m *memory) chargeRest(batch *pb.Downlink) {
	renewed := itemBytes * len(batch.Renewed.GetSessions())
	versions := 2 * itemBytes * len(batch.Versions.GetIds())
	m.renewed.Charge(renewed)
	m.versions.Charge(versions)
	m.batches.Charge(renewed + versions + itemBytes*len(batch.Ended))
}
