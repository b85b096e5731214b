package loader

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/version"
)

// storedRegion has enough records for many batches.
func storedRegion(t *testing.T) (*region, *storage.Store, []state.Record) {
	store := openStore(t, t.TempDir())
	r := newRegion(20_000, 2000, saveTo(t, store))
	var records []state.Record
	check(t, store.ScanRange(storage.Range{}, func(key, value []byte) error {
		records = append(records, state.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return nil
	}))
	return r, store, records
}

func load(records []state.Record) (*state.State, error) {
	st := state.New()
	stream := NewStream(st)
	for _, r := range records {
		if stream.Add(r.Key, r.Value) != nil {
			break
		}
	}
	return st, errors.Join(stream.Finish(), st.Restored())
}

// audits go round all the nodes and sessions.
func audits(st *state.State) (hashes []uint64) {
	all := &pb.Audit{}
	for sess := range st.Sessions.Before(math.MaxUint64) {
		all.Sessions = append(all.Sessions, sess.Token)
	}
	for hashes = append(hashes, st.Audit(all)); !st.AuditedAll(); {
		hashes = append(hashes, st.Audit(&pb.Audit{}))
	}
	return hashes
}

func TestEveryRecordIsLoadedAndABadOneIsReported(t *testing.T) {
	saved, store, records := storedRegion(t)
	streamed, err := load(records)
	started := state.New()
	check(t, errors.Join(err, FromStore(started, store), started.Restored()))
	want := audits(saved.State)
	for _, st := range []*state.State{streamed, started} {
		if st.Size() != saved.Size() || !slices.Equal(audits(st), want) || st.Damage() != nil {
			t.Errorf("loaded %+v with %v, which differs from %+v", st.Size(), st.Damage(), saved.Size())
		}
	}

	for _, at := range []int{0, len(records) / 2, len(records)} {
		withUnknown := slices.Insert(slices.Clone(records), at, state.Record{Key: []byte("\x00unknown")})
		if _, err := load(withUnknown); !errors.Is(err, version.ErrUnsupported) {
			t.Errorf("an unknown record at %d of %d gave %v", at, len(records), err)
		}
	}
}
