package witness

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
)

// An Event is one call with its answer, or one thing that a client was told.
type Event struct {
	Witness int           `json:"witness"`
	Session uint64        `json:"session"`
	Verb    verb          `json:"verb"`
	Path    string        `json:"path,omitempty"`
	Began   time.Duration `json:"began"` // no later than it truly began
	Ended   time.Duration `json:"ended"` // no earlier than it truly ended
	Outcome outcome       `json:"outcome,omitempty"`

	Data    string        `json:"data,omitempty"`
	Version uint64        `json:"version,omitempty"` // a generation, a listing's version or a change's revision
	Guard   uint64        `json:"guard,omitempty"`   // the generation that a write expects, if it is a swap
	Number  uint64        `json:"number,omitempty"`  // of a sequencer
	Shared  bool          `json:"shared,omitempty"`
	Until   time.Duration `json:"until,omitempty"`  // the session is promised to last at least this long
	Cached  bool          `json:"cached,omitempty"` // the cache answered
	Lapsed  bool          `json:"lapsed,omitempty"` // no renewal had come for a cache lease, nor came during the call
}

func (e Event) String() string {
	text, _ := json.Marshal(e) // which has nothing to fail on
	return string(text)
}

type verb string

const (
	// Of names.
	reads   verb = "read" // or lists
	writes  verb = "write"
	creates verb = "create"
	deletes verb = "delete"
	isTold  verb = "told" // by a watch; Began is when the watch did
	audits  verb = "audit"

	// Of locks.
	acquires verb = "acquire"
	believes verb = "believe" // asks Lock.Err
	releases verb = "release"
	checks   verb = "check"
	fences   verb = "fence" // makes a write that is guarded by a sequencer

	// Of sessions and records.
	isRenewed verb = "renewed"
	expires   verb = "expired"
	closes    verb = "close"
	auditsAll verb = "audited" // Data is the master
	finishes  verb = "finish"  // the last event of a whole record
)

// An outcome is one of those below, or the text of an error that no call here should get.
type outcome string

const (
	done    outcome = ""
	absent  outcome = "absent"
	denied  outcome = "denied" // the lock was busy, or the generation differed
	stale   outcome = "stale"
	shed    outcome = "overloaded"
	refused outcome = "refused" // with no effect, and for no reason that lies in the data
	unknown outcome = "unknown"
)

// outcomes is in order: an error of two kinds is held to the first.
var outcomes = []struct {
	err error
	outcome
}{
	{nil, done},
	{bastion.ErrOverloaded, shed},
	{bastion.ErrUnknownOutcome, unknown},
	{bastion.ErrNotFound, absent},
	{bastion.ErrBusy, denied},
	{bastion.ErrConflict, denied},
	{bastion.ErrStale, stale},
	{bastion.ErrUnavailable, refused},
	{bastion.ErrJeopardy, refused},
	{bastion.ErrExpired, refused},
}

func outcomeOf(err error) outcome {
	for _, o := range outcomes {
		if errors.Is(err, o.err) {
			return o.outcome
		}
	}
	return outcome("error: " + err.Error())
}

// A journal writes a record: events as lines of JSON, in gzip.
type journal struct {
	mu     sync.Mutex
	zipped *gzip.Writer
}

func (j *journal) add(e Event) {
	j.mu.Lock()
	defer j.mu.Unlock()
	_, _ = fmt.Fprintln(j.zipped, e) // Close reports any error again
}

// Load reads one whole record.
func Load(r io.Reader) ([]Event, error) {
	unzipped, err := gzip.NewReader(r)
	if err != nil {
		return nil, err
	}
	var events []Event
	for lines := json.NewDecoder(unzipped); ; {
		var e Event
		if err := lines.Decode(&e); err != nil {
			return nil, fmt.Errorf("the record is cut short, so its witness must run again: %w", err)
		}
		if e.Verb == finishes {
			return events, nil
		}
		events = append(events, e)
	}
}
