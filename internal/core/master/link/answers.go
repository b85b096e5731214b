package link

// An AnswerKey tells apart all answers that can differ.
type AnswerKey struct {
	Name, After                 string
	Version, Since              uint64
	StatOnly, Cacheable, Packed bool
}

// An AnswerTable has something for each distinct answer of one turn.
type AnswerTable[V any] map[AnswerKey]V

// Emptied keeps the table's room only while it is well used, since clearing costs as much as the room.
func (t AnswerTable[V]) Emptied() AnswerTable[V] {
	const wellUsed = 16
	if len(t) > 0 && len(t) < wellUsed {
		return AnswerTable[V]{}
	}
	clear(t)
	return t
}

// Join adds the caller to an answer that is queued on its link already, and reports whether there is one.
func (c Caller) Join(key AnswerKey) bool {
	r := c.Link.answers[key]
	if r == nil {
		return false
	}
	r.Clients = append(r.Clients, c.client)
	r.Ids = append(r.Ids, c.id)
	return true
}

// Answer queues an answer, which others on the link may join. The caller must not be Gone.
func (c Caller) Answer(key AnswerKey, a Addressed) {
	c.Link.queue(a)
	c.Link.answers[key] = a.replies
}
