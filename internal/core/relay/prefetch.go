package relay

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// prefetchSessions asks for the clients of the next few sessions, whenever i has come to the first of them.
func (t *clientTable) prefetchSessions(tokens []uint64, i int) {
	var found [prefetch.Batch]*client
	for j, token := range prefetch.Next(tokens, i) {
		found[j] = t.bySession[token]
	}
	for _, c := range found[:len(prefetch.Next(tokens, i))] {
		prefetch.Object(c)
	}
}

// prefetchCachers is the same for cachers.
func prefetchCachers(cachers []*wideCacher, i int) {
	for _, next := range prefetch.Next(cachers, i) {
		prefetch.Object(next.client)
	}
}

// prefetchReplies is the same for the first call that each reply answers.
func (t *clientTable) prefetchReplies(replies []*pb.Replies, i int) {
	clients, ids := make([]uint64, 0, prefetch.Batch), make([]uint64, 0, prefetch.Batch)
	for _, next := range prefetch.Next(replies, i) {
		if len(next.Clients) > 0 && len(next.Ids) > 0 {
			clients = append(clients, next.Clients[0])
			ids = append(ids, next.Ids[0])
		}
	}
	t.prefetchCalls(clients, ids)
}

// prefetchCalls asks for up to a Batch of clients, and for one call of each.
func (t *clientTable) prefetchCalls(clients, ids []uint64) {
	found := make([]*client, 0, prefetch.Batch)
	for _, id := range clients[:min(len(clients), len(ids))] {
		found = append(found, t.byID[ClientID(id)])
	}
	for _, c := range found {
		prefetch.Object(c)
	}
	for i, c := range found {
		prefetch.Object(c.findCall(ids[i]))
	}
}
