package relay

import "github.com/tallowmere/bastion/internal/prefetch"

// Record returns a pointer to what the relay keeps of a client, which is good only for prefetching.
func (r *Relay) Record(id ClientID) any { return r.clients.byID[id] }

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
