package consensus

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// The witness rule (P10 beside P7).
//
// Nothing on a disk can show that it has not been rolled back, but memory can. A
// witness is a record in memory that outlives a replica's process and not its
// machine. It holds the run's proof, and a digest of each state that a crash could
// leave the log in: the last that was synced, and those being written since.
//
// A run that finds its log in one of those states has forgotten nothing that the
// last run promised, since a promise waits for the sync and then for the witness.
// It inherits the proof, and so counts at once. In all else it is a new run, with
// a new id: messages meant for the last one are not taken for its own, and it
// outwaits the master lease as after any start. Any other run erases the proof.
//
// The proof still cites an admission. If the directory has meanwhile run elsewhere
// and been admitted there, the new run is superseded like the original of any copy.
//
// A disk may also go on without its witness on the same machine, which makes no copy.
// But that witness would trust the disk again if it were rolled back, whatever had been
// promised meanwhile. So the caller erases its proof first. If it cannot, the run is
// stranded: its votes and acknowledgements count for nothing, even when every voter is
// asked, until the others have committed its admission, which supersedes that proof.

// Memory is where a Witness keeps its record: WitnessWords words, which are zero
// after the machine starts. Only one process may have it at a time. If that process
// is killed, each Store has happened whole or not at all, and in order.
type Memory interface {
	Load(word int) uint64
	Store(word int, value uint64)
}

// The words of a Memory. A proof takes three, so a new one is written beside the
// old, and then made the current one with a single Store.
const (
	currentProofAt = 0 // firstProofAt or secondProofAt; zero if there is no proof
	firstProofAt   = 1 // the rejoinState, and the index and term that it cites
	secondProofAt  = 4
	stateCountAt   = 7
	statesAt       = 8

	// maxStates allows for the synced state, every pending Write, and a Reset among them.
	maxStates = 1 + MaxPendingWrites + 1

	// The last sum of the state takes two, and is replaced as a proof is: see lastsum.go.
	currentSumAt = statesAt + maxStates // firstSumAt or secondSumAt; zero if there is none
	firstSumAt   = currentSumAt + 1
	secondSumAt  = firstSumAt + 2

	// WitnessWords is the size of a Memory.
	WitnessWords = secondSumAt + 2
)

// PrivateMemory is a Memory in the Go heap. It serves a simulation, or a replica that can have no better.
type PrivateMemory [WitnessWords]uint64

// Load implements Memory.
func (m *PrivateMemory) Load(word int) uint64 { return m[word] }

// Store implements Memory.
func (m *PrivateMemory) Store(word int, value uint64) { m[word] = value }

// A logState is all that a replica's promises rest on. The last entry stands for
// every entry before it, as in raft. Where the log begins is of no account.
type logState struct {
	termAndVote
	meta                uint64 // a hash; it covers the ids of the cell and the member
	lastIndex, lastTerm uint64
}

func logStateOf(d Disk) logState {
	log := tail{base: d.BaseIndex, baseTerm: d.BaseTerm, entries: d.Entries}
	return logState{termAndVote{d.HardState.GetTerm(), d.HardState.GetVote()}, xxhash.Sum64(d.Meta), log.last(), log.lastTerm()}
}

func (s logState) digest() uint64 {
	var b [5 * 8]byte
	for i, field := range [...]uint64{s.term, s.vote, s.meta, s.lastIndex, s.lastTerm} { // mutant:witness-digest
		binary.LittleEndian.PutUint64(b[8*i:], field)
	}
	return xxhash.Sum64(b[:])
}

// A Witness follows one run's Writes. It is given to New in the Disk, and from then
// on belongs to whoever does the Writes, who must keep to this order:
//
//	Begin each Write, do them, sync, call Synced, and only then report them to Written.
type Witness struct {
	memory Memory
	log    logState // as it will be when the Writes that have begun are done
	proof  *runInfo // the newest that those Writes carry, if any
}

// NewWitness returns a Witness that keeps its record in memory.
func NewWitness(memory Memory) *Witness { return &Witness{memory: memory} }

// start takes the record over for a new run, which has found disk. It returns the last
// run's state and proof, and reports false unless those may be inherited.
func (w *Witness) start(disk Disk) (last runInfo, ok bool) {
	w.log = logStateOf(disk)
	if !w.expects(w.log) {
		w.memory.Store(currentSumAt, 0) // it may be of another log altogether
	}
	at := int(w.memory.Load(currentProofAt))
	ok = (at == firstProofAt || at == secondProofAt) && w.expects(w.log)
	if ok {
		last.state = rejoinState(w.memory.Load(at))
		last.proof = admission{index: w.memory.Load(at + 1), term: w.memory.Load(at + 2)}
	} else {
		w.Void() // before the state that was found is recorded, or the next start would inherit
	}
	w.Synced()
	return last, ok
}

func (w *Witness) expects(found logState) bool {
	digest := found.digest()
	for i := range w.stateCount() {
		if w.memory.Load(statesAt+i) == digest {
			return true
		}
	}
	return false
}

func (w *Witness) stateCount() int { return int(min(w.memory.Load(stateCountAt), maxStates)) }

// Begin must be called before any part of a Write reaches the disk.
func (w *Witness) Begin(write Write) {
	if write.Reset != nil {
		w.log.lastIndex, w.log.lastTerm = write.Reset.Index, write.Reset.Term
		w.expect() // a crash may part the Reset from the rest
	}
	if write.HardState != nil {
		w.log.termAndVote = termAndVote{write.HardState.GetTerm(), write.HardState.GetVote()}
	}
	if write.Meta != nil {
		w.log.meta = xxhash.Sum64(write.Meta)
	}
	if n := len(write.Entries); n > 0 {
		w.log.lastIndex, w.log.lastTerm = write.Entries[n-1].GetIndex(), write.Entries[n-1].GetTerm()
	}
	if write.proof != nil {
		w.proof = write.proof
	}
	if write.Sync { // no other Write changes the state
		w.expect()
	}
}

// expect adds the present state to those in which the log may be found. To leave
// one out is safe: a crash that left the log so would only cost the proof.
func (w *Witness) expect() {
	if n := w.stateCount(); n < maxStates { // mutant:witness-expect
		w.memory.Store(statesAt+n, w.log.digest())
		w.memory.Store(stateCountAt, uint64(n+1))
	}
}

// Synced says that every Write that has begun is durable. From now on a log in any earlier state is one that was rolled back.
func (w *Witness) Synced() {
	w.memory.Store(statesAt, w.log.digest())
	w.memory.Store(stateCountAt, 1) // mutant:witness-Synced
	if w.proof == nil {
		return
	}
	at := firstProofAt
	if w.memory.Load(currentProofAt) == firstProofAt {
		at = secondProofAt
	}
	w.memory.Store(at, uint64(w.proof.state))
	w.memory.Store(at+1, w.proof.proof.index)
	w.memory.Store(at+2, w.proof.proof.term)
	w.memory.Store(currentProofAt, uint64(at))
	w.proof = nil
}

// IsProving reports whether the next call to Synced will put a proof in the record.
func (w *Witness) IsProving() bool { return w.proof != nil }

// MoveTo keeps the record in other memory from now on, and leaves no proof in the old.
func (w *Witness) MoveTo(memory Memory) {
	memory.Store(currentProofAt, 0)
	for word := WitnessWords - 1; word >= currentProofAt; word-- { // the proof last, once all that it rests on is there
		memory.Store(word, w.memory.Load(word))
	}
	w.Void()
	w.memory = memory
}

// HasProof reports whether the record holds a proof.
func (w *Witness) HasProof() bool { return w.memory.Load(currentProofAt) != 0 }

// Void erases the proof. Call it when a write or a sync has failed: the kernel may
// go on showing what it could not write, so the next run could not trust what it read.
func (w *Witness) Void() { w.memory.Store(currentProofAt, 0) } // mutant:witness-Void
