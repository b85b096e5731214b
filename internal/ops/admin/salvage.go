package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// A Salvaged says what a backup from a stopped replica holds, and what it may lack.
type Salvaged struct {
	Summary
	Replica string `json:"replica"`
	// CellID tells apart cells of one name, whose terms and indexes cannot be compared.
	// It is empty if the cell's founders had not yet met.
	CellID string `json:"cell_id"`
	// Term and Index are those of the last log entry in the backup. Of several backups
	// of one cell, the best has the highest Term, and of those the highest Index.
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// CommittedIndex is the last entry known to have been committed. A replica does not
	// record whether later ones were, so they may hold changes that were never acknowledged.
	CommittedIndex uint64 `json:"committed_index"`
	// LogIndex is the last entry that could be read from the log. If it is above Index,
	// the entries between were left out on request, or lie beyond damage.
	LogIndex uint64 `json:"log_index"`
	// Warnings say what is wrong with the directory.
	Warnings []string `json:"warnings"`
	// SetAside lists the earlier copies of this replica's data that its directory holds.
	SetAside []string `json:"set_aside"`
}

// An EntryError says that a log entry could not be applied.
type EntryError struct {
	Index uint64
	Cause error
	// UpTo is the last entry that the failure casts no doubt on, or else the store's own.
	UpTo uint64
}

func (e *EntryError) Error() string {
	return fmt.Sprintf("log entry %d cannot be applied: %v", e.Index, e.Cause)
}

func (e *EntryError) Unwrap() error { return e.Cause }

// Salvage writes a backup from the data directory of a stopped replica, or from a copy
// that one set aside, and changes nothing there. It applies the log to the store as far
// as the log can be read, but to no entry after upTo unless that is 0.
func Salvage(ctx context.Context, dir string, upTo uint64, file string, progress Progress) (Salvaged, error) {
	return salvager{}.run(ctx, dir, upTo, file, progress)
}

type salvager struct {
	skipsDamage  bool // see SalvageSoundFiles
	skipsRecords bool // see salvageremains.go
	opts         storage.Options
}

func (s salvager) run(ctx context.Context, dir string, upTo uint64, file string, progress Progress) (Salvaged, error) {
	copies, err := storage.QuarantinedCopies(dir, storage.Options{})
	if err != nil {
		return Salvaged{}, err
	}
	result, err := s.salvage(ctx, dir, upTo, file, progress)
	if _, isLost := errors.AsType[storeError](err); isLost && s.skipsDamage && errors.Is(err, storage.ErrDamaged) {
		s.skipsRecords = true
		result, err = s.salvage(ctx, dir, upTo, file, progress)
	}
	if unusable := errors.Is(err, storage.ErrDamaged) || errors.Is(err, errNeverJoined); unusable && len(copies) > 0 {
		err = fmt.Errorf("%w; try the data that it set aside, in %q", err, copies)
	} else if unusable {
		err = fmt.Errorf("%w; try another replica's directory", err)
	}
	result.SetAside = append([]string{}, copies...)
	return result, err
}

// A storeError comes before anything has been written.
type storeError struct{ error }

func (e storeError) Unwrap() error { return e.error }

func (s salvager) open(dir string) (*storage.Salvage, error) {
	if s.skipsRecords {
		return storage.OpenRemains(dir, s.opts)
	}
	if s.skipsDamage {
		return storage.OpenDamagedSalvage(dir, s.opts)
	}
	return storage.OpenSalvage(dir, s.opts)
}

func (s salvager) salvage(ctx context.Context, dir string, upTo uint64, file string, progress Progress) (Salvaged, error) {
	progress.report("reading %s", dir)
	source, err := s.open(dir)
	if err != nil {
		return Salvaged{}, storeError{err}
	}
	defer source.Close()
	r, err := s.loadStore(ctx, source)
	if err != nil {
		return Salvaged{}, storeError{fmt.Errorf("%s: %w", dir, err)}
	}
	result := Salvaged{Replica: source.Replica, CommittedIndex: r.at.Index, Warnings: append(warningsOf(source), r.losses...)}
	if r.hasWrongSum && r.remains == nil {
		result.Warnings = append(result.Warnings, fmt.Sprintf("SUSPECT: In the store %v.", state.ErrWrongSum))
	}
	if cell := r.at.Cell(); cell != 0 {
		result.CellID = pb.CellID(cell)
	}
	if upTo != 0 && upTo < r.at.Index {
		return Salvaged{}, fmt.Errorf("%s has already saved the effects of log entry %d, and cannot go back to %d; try another replica's directory", dir, r.at.Index, upTo)
	}
	last := source.LastEntry()
	entries := source.EntriesAfter(r.at.Index, r.at.Term)
	r.expectSessions(entries)
	var leftOut []*raftpb.Entry
	for i, e := range entries {
		if upTo != 0 && e.GetIndex() > upTo {
			leftOut = entries[i:]
			break
		}
		progress.report("applying log entry %d of %d", e.GetIndex(), last.GetIndex())
		if err := r.apply(e); errors.Is(err, errContradicted) {
			return Salvaged{}, &EntryError{e.GetIndex(), err, max(r.confirmedIndex, r.storedIndex)}
		} else if err != nil {
			return Salvaged{}, &EntryError{e.GetIndex(), err, e.GetIndex() - 1}
		}
	}
	result.Warnings = append(result.Warnings, r.describeRefused()...)
	result.Term, result.Index, result.LogIndex = r.at.Term, r.at.Index, last.GetIndex()
	if last.GetTerm() > result.Term && result.Index != upTo {
		result.Warnings = append(result.Warnings, fmt.Sprintf(laterTermWarning, last.GetTerm(), last.GetIndex()))
	}
	if err := r.searchForUnread(ctx, source); err != nil {
		return Salvaged{}, err
	}
	lost, err := r.leaveOutDamage(ctx, source)
	if err != nil {
		return Salvaged{}, err
	}
	result.Summary, err = saveWritten(file, source.Cell, progress, func(w io.Writer) error { return r.writeSnapshot(ctx, w, source) })
	result.LeftOut = lost
	if err == nil && r.isContradictedBy(leftOut) {
		result.Warnings = append(result.Warnings, contradictedWarning)
	}
	return result, err
}

const contradictedWarning = "SUSPECT: The rest of the log leads from this state to one that a majority did not confirm, so this may be wrong already."

var errContradicted = errors.New("has not left the state that a majority confirmed")

// isContradictedBy reports whether later entries show a wrong sum before they confirm the present state. It uses up the replay.
func (r *replay) isContradictedBy(later []*raftpb.Entry) bool {
	present := r.at.Index
	for _, e := range later {
		if r.confirmedIndex >= present {
			break
		}
		if err := r.apply(e); err != nil {
			return errors.Is(err, errContradicted)
		}
	}
	return false
}

// warningsOf adds to a directory's warnings what audits have found. Each that
// gives cause to think that the state is wrong begins with SUSPECT.
func warningsOf(source *storage.Salvage) []string {
	warnings := append([]string{}, source.Warnings...)
	if slices.ContainsFunc(warnings, func(w string) bool { return strings.Contains(w, node.ErrDiverged.Error()) }) {
		warnings = append(warnings, "SUSPECT: This state was outvoted in an audit.")
	}
	if doubt, err := source.RecordedDoubt(); err != nil {
		warnings = append(warnings, fmt.Sprintf("SUSPECT: It is not known whether this state was in doubt: %v.", err))
	} else if doubt != "" {
		warnings = append(warnings, fmt.Sprintf("SUSPECT: This state was in doubt: %v.", doubt))
	}
	return warnings
}

// laterTermWarning is needed because indexes alone may not show the loss: a later master
// may have replaced many entries with few.
const laterTermWarning = "MISSING: beyond the damage the log goes on to term %d, index %d. Those entries may hold " +
	"acknowledged writes, and may have replaced the last ones in this backup."

var errNeverJoined = errors.New("the replica holds no data, since it has not caught up with its cell")

// A replay is a stopped replica's state, as it is brought forward through its log.
type replay struct {
	salvager
	at    consensus.Position
	state *state.State
	early bool // see storage.Salvage.IsEarly
	// omitted is the keys in the store that the backup leaves out.
	omitted [][]byte
	// found has the contents that were unread and have been found, by their keys.
	found map[string][]byte
	// remains stand for the store's records if some of those are lost, and losses say which.
	remains state.Remains
	losses  []string
	refused map[string]bool // the paths in the changes that have failed on those remains

	storedIndex    uint64          // where it began
	sums           map[uint64]bool // all that the state has had since
	confirmedIndex uint64          // the last entry at which the log shows that a majority had the same sum
	hasWrongSum    bool            // the store did not add up, so no sum in the log can match
}

func (s salvager) loadStore(ctx context.Context, source *storage.Salvage) (*replay, error) {
	store := source.Store
	if store.Index == 0 {
		return nil, errNeverJoined
	}
	parse := consensus.ParsePosition
	if source.IsEarly() {
		parse = consensus.ParseEarlyPosition
	}
	at, err := parse(store.Data)
	if err != nil {
		return nil, err
	}
	r := &replay{salvager: s, at: at, storedIndex: at.Index, state: state.New(), early: source.IsEarly()}
	if s.skipsRecords {
		if err := r.readRemains(ctx, source); err != nil {
			return nil, err
		}
	}
	scan, restored := state.Scan(store.Scan), r.state.Restored
	if s.skipsDamage {
		scan, restored = r.allButContents(source), r.state.RestoredWithoutContents
	}
	if r.remains != nil {
		restored = r.state.RestoredFromRemains
	}
	err = scan(func(key, value []byte) error {
		if state.IsLockKey(key) {
			r.omitted = append(r.omitted, bytes.Clone(key))
		}
		return errors.Join(ctx.Err(), r.state.Restore(key, value))
	})
	if err != nil {
		return nil, err
	}
	err = restored()
	r.hasWrongSum = errors.Is(err, state.ErrWrongSum) && !s.skipsDamage // which could not name a file whose node is lost
	if err != nil && !r.hasWrongSum {
		return nil, fmt.Errorf("%w: %w", storage.ErrDamaged, err)
	}
	r.hasWrongSum = r.hasWrongSum || r.remains != nil
	r.sums = map[uint64]bool{r.state.Sum(): true}
	return r, nil
}

// apply turns a panic into an error, after which the replay must not be used.
func (r *replay) apply(e *raftpb.Entry) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	var entry consensus.Entry
	if r.at, entry, err = r.at.Replay(e); err != nil || entry.Data == nil {
		return err
	}
	batch, err := state.DecodeEntry(entry.Data)
	if err != nil {
		return err
	}
	if r.hasWrongSum {
		batch.Basis, batch.Confirmed = 0, nil
	}
	// An entry's effect depends on the sums before it, so after a wrong one nothing more would be applied.
	if confirmed := batch.Confirmed; confirmed.GetIndex() > r.storedIndex && !r.sums[confirmed.Sum] { // mutant:V4-salvage
		return fmt.Errorf("log entry %d %w; use the release that wrote the log, or another replica's directory", confirmed.Index, errContradicted)
	}
	if confirmed := batch.Confirmed; confirmed != nil && r.sums[confirmed.Sum] {
		r.confirmedIndex = max(r.confirmedIndex, confirmed.Index)
	}
	if r.early {
		r.state.AdaptEarlyEntry(batch)
	}
	r.noteRefused(batch, r.state.Apply(entry.Term, batch))
	if batch.Audit != nil {
		r.state.Audit(batch.Audit) // the sum covers where the next begins
	}
	r.sums[r.state.Sum()] = true
	if r.hasWrongSum {
		return nil // that is all that Damage would report
	}
	return r.state.Damage()
}

// changes returns, in key order, what makes the store into the backup. Unless the sum counts them, locks
// are left out: no restore keeps them, and in cell version 1 one with very many claims may be too large to save.
func (r *replay) changes() []storage.Record {
	if r.state.Version() >= state.SumVersion {
		return slices.Collect(r.state.TakeChanges().Records())
	}
	var changes []storage.Record
	for _, key := range r.omitted {
		changes = append(changes, storage.Record{Key: key, Delete: true})
	}
	for record := range r.state.TakeChanges().Records() {
		if !state.IsLockKey(record.Key) {
			changes = append(changes, record)
		}
	}
	slices.SortFunc(changes, func(a, b storage.Record) int { return bytes.Compare(a.Key, b.Key) })
	return changes
}

// saveWritten is save for the snapshot that write gives.
func saveWritten(file, cell string, progress Progress, write func(io.Writer) error) (Summary, error) {
	snapshot, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		w.CloseWithError(write(w))
	}()
	summary, err := save(file, cell, progress.count("writing", snapshot, 0), progress)
	snapshot.CloseWithError(err)
	<-written
	return summary, err
}
