package history

import (
	"sync"
)

// A Recorder builds a History. It is safe for concurrent use, and its zero
// value is ready.
type Recorder struct {
	// All that concerns one name is in one stripe.
	stripes [256]stripe
}

type stripe struct {
	sync.Mutex
	History
	// These have indexes into History.
	answers  map[uint64]int32 // by a hash, so that the collector need not look at it. A collision costs only a second Answer.
	listings map[answerKey]int
	verdicts map[verdictKey]int
	latest   map[string]listed // by directory, as of its latest Listing
}

type answerKey struct {
	path   string
	source Source
	value  Value
}

type verdictKey struct {
	grant Grant
	valid bool
}

func (r *Recorder) lock(path string) *stripe { return r.lockBySum(SumString(path)) }

func (r *Recorder) lockBySum(ofPath uint64) *stripe {
	s := &r.stripes[ofPath%uint64(len(r.stripes))]
	s.Lock()
	if s.answers == nil {
		s.answers, s.listings = map[uint64]int32{}, map[answerKey]int{}
		s.verdicts, s.latest = map[verdictKey]int{}, map[string]listed{}
	}
	return s
}

// Session records a session that is over.
func (r *Recorder) Session(session Session) {
	s := r.lock("")
	defer s.Unlock()
	s.Sessions = append(s.Sessions, session)
}

// Change records a change.
func (r *Recorder) Change(c Change) {
	s := r.lock(c.Path)
	defer s.Unlock()
	s.Changes = append(s.Changes, c)
}

// Claim records a claim that is over.
func (r *Recorder) Claim(c Claim) {
	s := r.lock(c.Lock)
	defer s.Unlock()
	s.Claims = append(s.Claims, c)
}

// Answer records the state in which a name was found. Use it for an absence
// only if the name is never deleted.
func (r *Recorder) Answer(c Call, source Source, path string, v Value) {
	r.answers(c.span(), source, path, v)
}

// A Tally has one reader's latest reads of one name, which all got the same answer.
// They are not in the history until it is settled.
type Tally struct {
	value Value
	span  Span
}

// Repeat is Answer for a Read. While the answer stays the same it touches only the tally.
func (r *Recorder) Repeat(t *Tally, c Call, path string, v Value) {
	if t.value != v {
		r.Settle(t, path)
		t.value = v
	}
	t.span.add(c)
}

// Settle moves a tally's reads into the history.
func (r *Recorder) Settle(t *Tally, path string) {
	if t.span.Count > 0 {
		r.answers(t.span, Read, path, t.value)
		t.span = Span{}
	}
}

func (r *Recorder) answers(calls Span, source Source, path string, v Value) {
	const odd = 0x9e3779b97f4a7c15
	ofPath := SumString(path)
	key := (ofPath+v.Version)*odd + v.Sum + uint64(source)
	s := r.lockBySum(ofPath)
	defer s.Unlock()
	i, seen := s.answers[key]
	if !seen || s.Answers[i].Value != v || s.Answers[i].Source != source || s.Answers[i].Path != path {
		i = int32(len(s.Answers))
		s.answers[key] = i
		s.Answers = append(s.Answers, Answer{Path: path, Source: source, Value: v})
	}
	s.Answers[i].merge(calls)
}

// Absence records that a name which may be deleted was not found. Two such
// answers may be of different absences, so they cannot share a Span.
func (r *Recorder) Absence(c Call, source Source, path string) {
	a := Answer{Path: path, Source: source}
	a.add(c)
	s := r.lock(path)
	defer s.Unlock()
	s.Answers = append(s.Answers, a)
}

// Verdict records the answer to a check of a sequencer.
func (r *Recorder) Verdict(c Call, g Grant, valid bool) {
	s := r.lock(g.Lock)
	defer s.Unlock()
	key := verdictKey{g, valid}
	i, seen := s.verdicts[key]
	if !seen {
		i = len(s.Verdicts)
		s.verdicts[key] = i
		s.Verdicts = append(s.Verdicts, Verdict{Grant: g, Valid: valid})
	}
	s.Verdicts[i].add(c)
}

// ChangedPaths returns the names of all the changes so far.
func (r *Recorder) ChangedPaths() map[string]bool {
	paths := map[string]bool{}
	for i := range r.stripes {
		s := &r.stripes[i]
		s.Lock()
		for _, c := range s.Changes {
			paths[c.Path] = true
		}
		s.Unlock()
	}
	return paths
}

// History returns a copy of all that has been recorded.
func (r *Recorder) History() *History {
	var changes, answers int
	for i := range r.stripes {
		s := &r.stripes[i]
		s.Lock()
		changes += len(s.Changes)
		answers += len(s.Answers)
		s.Unlock()
	}
	h := &History{Changes: make([]Change, 0, changes), Answers: make([]Answer, 0, answers)} // to grow to gigabytes would take many seconds
	for i := range r.stripes {
		s := &r.stripes[i]
		s.Lock()
		h.Sessions = append(h.Sessions, s.Sessions...)
		h.Changes = append(h.Changes, s.Changes...)
		h.Answers = append(h.Answers, s.Answers...)
		h.Listings = append(h.Listings, s.Listings...)
		h.Claims = append(h.Claims, s.Claims...)
		h.Verdicts = append(h.Verdicts, s.Verdicts...)
		s.Unlock()
	}
	return h
}
