// Package history is what clients asked and were told, with when. The drivers
// write it and the checker reads it; it knows neither workloads nor systems.
package history

// A History is the record of one process.
type History struct {
	Sessions []Session
	Changes  []Change
	Answers  []Answer
	Listings []Listing
	Claims   []Claim
	Verdicts []Verdict
}

// A Session is the life of one session.
type Session struct {
	ID uint64
	// SafeUntil is how long it must keep its locks and ephemeral files: until
	// it began to close, or the last lease that its library vouched for ran out.
	SafeUntil Time
	// Closed is when its close was acknowledged, or Never.
	Closed Time
	// Lost is set if it expired without having been silenced for long enough.
	Lost bool
}

// An Outcome is what the caller of a change or a claim was told.
type Outcome uint8

// The outcomes.
const (
	Done     Outcome = iota // it took effect
	Absent                  // there was no such file to delete
	Conflict                // the generation differed
	Busy                    // the lock was taken
	Stale                   // the guarding sequencer was not valid
	Failed                  // an error that promises that nothing happened
	Unknown                 // it may have taken effect, or may yet
)

// Answered reports whether the outcome is an answer, be it yes or no.
func (o Outcome) Answered() bool { return o != Failed && o != Unknown }

// A Change is one write, compare-and-swap or deletion of a file.
type Change struct {
	Path       string
	Session    uint64
	Start, End Time
	Outcome    Outcome
	Revision   uint64 // if Done

	Delete    bool
	Sum       uint64 // of the value written
	Ephemeral bool
	Swap      bool   // only if the generation is Expected
	Expected  uint64 // 0 is absent
	Guard     Grant  // only if this is still held; zero for no guard
	Woken     bool   // made by a holder on waking from a freeze
}

// A Span stands for any number of calls that got the same answer. Whether all
// of them could have got it depends only on the first to end, which must not
// come before the answer became true, and the last to start, which must not
// come after it ceased to be. So nothing is lost by keeping just those two.
type Span struct {
	Count     uint64
	FirstEnd  Time
	LastStart Time
	Session   uint64 // that of the last to start
}

// A Call is one asking of a question.
type Call struct {
	Session    uint64
	Start, End Time
}

func (c Call) span() Span {
	return Span{Count: 1, FirstEnd: c.End, LastStart: c.Start, Session: c.Session}
}

func (s *Span) add(c Call) { s.merge(c.span()) }

func (s *Span) merge(other Span) {
	if s.Count == 0 || other.FirstEnd < s.FirstEnd {
		s.FirstEnd = other.FirstEnd
	}
	if s.Count == 0 || other.LastStart > s.LastStart {
		s.LastStart, s.Session = other.LastStart, other.Session
	}
	s.Count += other.Count
}

// A Source is how a client learned something.
type Source uint8

// The sources.
const (
	// Read is a read, or an event. An event may be late, so its call starts at time 0.
	Read Source = iota
	// FileWatch is the last event of a watcher that was given time to catch up.
	FileWatch
	// DirWatch is the same for a watcher of a directory's children.
	DirWatch
	// Fetch is a read that asked for the latest, past any cache.
	Fetch
)

// A Value is one state of a name. The zero Value is its absence.
type Value struct {
	Version uint64
	Sum     uint64 // of a file's bytes, or a directory's names
}

// An Answer is the state in which a name was found.
type Answer struct {
	Path   string
	Source Source
	Value
	Span
}

// A Listing is the state in which a directory was found. Its names are those
// of the previous Listing of that directory in the same History, amended.
type Listing struct {
	Answer
	Added, Removed []string
	Disordered     bool // the names were not strictly ascending
}

// A Grant names one holding of a lock, as a sequencer does.
type Grant struct {
	Lock   string
	Number uint64
}

// A Claim is one attempt to acquire a lock, and what became of the grant.
type Claim struct {
	Grant      // Number is 0 unless Done
	Session    uint64
	Shared     bool
	Start, End Time
	Outcome    Outcome
	// ReleaseStart is when the release was sent and ReleaseEnd when it was
	// acknowledged. Either may be Never.
	ReleaseStart, ReleaseEnd Time
	// Elected is set for a campaign; Announced is when the winner's address
	// became readable, or 0.
	Elected   bool
	Announced Time
}

// A Verdict is the answer to checks of a sequencer.
type Verdict struct {
	Grant
	Valid bool
	Span
}
