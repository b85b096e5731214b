package loader

import (
	"cmp"
	"sync"

	"github.com/tallowmere/bastion/internal/core/state"
)

// batchBytes of records are passed to a worker at once.
const batchBytes = 256 << 10

// A Stream loads a state from records that come in key order. Its caller only copies them.
type Stream struct {
	state     *state.State
	workers   *workers
	batch     *batch
	spare     sync.Pool    // of batches
	assembled <-chan error // nil until only contents are left
}

// A batch has each record's key and then its value.
type batch struct {
	data []byte
	lens [][2]int
}

// NewStream begins to load a new state, which nothing else may use until Finish has returned.
func NewStream(st *state.State) *Stream {
	return &Stream{state: st, workers: startWorkers(), batch: &batch{}}
}

// Add takes the next record, and keeps neither slice. Its error is an earlier record's; that of Finish is the one to report.
func (s *Stream) Add(key, value []byte) error {
	if s.assembled == nil && string(key) >= state.FirstContentsKey {
		if err := s.beginContents(); err != nil {
			return err
		}
	}
	s.batch.data = append(append(s.batch.data, key...), value...)
	s.batch.lens = append(s.batch.lens, [2]int{len(key), len(value)})
	if len(s.batch.data) < batchBytes {
		return nil
	}
	s.send()
	return s.workers.failure()
}

func (s *Stream) send() {
	b := s.batch
	s.workers.give(func(part *state.LoadPart) error {
		defer s.spare.Put(b)
		return b.addTo(part)
	})
	s.batch = &batch{}
	if used, ok := s.spare.Get().(*batch); ok {
		s.batch = &batch{used.data[:0], used.lens[:0]}
	}
}

func (b *batch) addTo(part *state.LoadPart) error {
	rest := b.data
	for _, lens := range b.lens {
		key, value := rest[:lens[0]], rest[lens[0]:][:lens[1]]
		if err := part.Add(key, value); err != nil {
			return err
		}
		rest = rest[len(key)+len(value):]
	}
	return nil
}

func (s *Stream) beginContents() error {
	s.send()
	parts, err := s.workers.finish()
	s.workers = startWorkers()
	if err == nil {
		s.assembled = assemble(s.state, parts)
		return nil
	}
	failed := make(chan error, 1)
	failed <- err
	s.assembled = failed
	return err
}

// Finish waits until the state has every record, or one has failed. It must be called once, whatever has failed.
func (s *Stream) Finish() error {
	if s.assembled == nil {
		_ = s.beginContents() // the same error is returned below
	}
	s.send()
	contents, err := s.workers.finish()
	err = cmp.Or(<-s.assembled, err)
	s.state.AddContents(contents)
	return err
}
