package link

import "github.com/tallowmere/bastion/internal/pb"

// An AnswerKey tells apart all answers that can differ.
type AnswerKey struct {
	Name, After                 string
	Version, Since              uint64
	StatOnly, Cacheable, Packed bool
}

// An AnswerTable has something for each distinct answer of one turn. The zero AnswerTable is empty.
type AnswerTable[V any] struct {
	few  []keyed[V] // most turns have no more, and these are searched faster than a key is hashed
	rest map[AnswerKey]V
}

type keyed[V any] struct {
	key   AnswerKey
	value V
}

const fewAnswers = 8

// Get returns the zero value if there is no such answer.
func (t *AnswerTable[V]) Get(key AnswerKey) V {
	for i := range t.few {
		if e := &t.few[i]; e.key.Version == key.Version && e.key == key {
			return e.value
		}
	}
	return t.rest[key]
}

// Add takes an answer that it does not have.
func (t *AnswerTable[V]) Add(key AnswerKey, value V) {
	if len(t.few) < fewAnswers {
		t.few = append(t.few, keyed[V]{key, value})
		return
	}
	if t.rest == nil {
		t.rest = map[AnswerKey]V{}
	}
	t.rest[key] = value
}

// Clear ends the turn.
func (t *AnswerTable[V]) Clear() {
	clear(t.few)
	t.few = t.few[:0]
	if len(t.rest) > maxKeptAnswers { // to clear a map takes time for all that it has ever held
		t.rest = nil
	}
	clear(t.rest)
}

// Join adds the caller to an answer that is queued on its link already, and reports whether there is one.
func (c Caller) Join(key AnswerKey) bool {
	r := c.queue.answers.Get(key)
	if r == nil {
		return false
	}
	r.Clients = append(r.Clients, c.client)
	r.Ids = append(r.Ids, c.id)
	return true
}

// Answer queues an answer, which others on the link may join. The caller must not be Gone.
func (c Caller) Answer(key AnswerKey, r *pb.Reply) {
	c.queue.answers.Add(key, c.address(r))
}
