package link

import "github.com/tallowmere/bastion/internal/pb"

// An AnswerKey tells apart all answers that can differ.
type AnswerKey struct {
	Name, After                 string
	Version, Since              uint64
	StatOnly, Cacheable, Packed bool
}

// An AnswerTable has something for each distinct answer of one turn.
type AnswerTable[V any] map[AnswerKey]V

// Join adds the caller to an answer that is queued on its link already, and reports whether there is one.
func (c Caller) Join(key AnswerKey) bool {
	r := c.queue.answers[key]
	if r == nil {
		return false
	}
	r.Clients = append(r.Clients, c.client)
	r.Ids = append(r.Ids, c.id)
	return true
}

// Answer queues an answer, which others on the link may join. The caller must not be Gone.
func (c Caller) Answer(key AnswerKey, r *pb.Reply) {
	if c.queue.answers == nil {
		c.queue.answers = AnswerTable[*pb.Replies]{}
	}
	c.queue.answers[key] = c.address(r)
}
