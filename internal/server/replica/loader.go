package replica

import "github.com/tallowmere/bastion/internal/core/state"

// So many records are passed from one goroutine to the other at once, and so many such batches may wait.
const (
	loadBatch   = 256
	loadBatches = 8
)

// A stateLoader builds a state in a goroutine of its own, while its caller reads and
// decodes the next records. Building is most of a start, and cannot itself be divided.
type stateLoader struct {
	batch   []state.DecodedRecord
	batches chan []state.DecodedRecord
	done    chan struct{} // closed when the goroutine has ended
	err     error         // why, once it has
}

// newStateLoader begins to load a new state, which nothing else may use until finish has returned.
func newStateLoader(st *state.State) *stateLoader {
	l := &stateLoader{batches: make(chan []state.DecodedRecord, loadBatches), done: make(chan struct{})}
	go func() {
		defer close(l.done)
		l.err = l.build(st)
	}()
	return l
}

func (l *stateLoader) build(st *state.State) error {
	for batch := range l.batches {
		for _, r := range batch {
			if err := st.RestoreDecoded(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// add is State.Restore, except that its error is an earlier record's.
func (l *stateLoader) add(key, value []byte) error {
	l.batch = append(l.batch, state.DecodeRecord(key, value))
	if len(l.batch) < loadBatch {
		return nil
	}
	return l.send()
}

func (l *stateLoader) send() error {
	select {
	case l.batches <- l.batch:
		l.batch = make([]state.DecodedRecord, 0, loadBatch)
		return nil
	case <-l.done:
		return l.err
	}
}

// finish waits until the state has every record, or one has failed. It must be called once, whatever has failed.
func (l *stateLoader) finish() error {
	_ = l.send() // the same error is returned below
	close(l.batches)
	<-l.done
	return l.err
}
