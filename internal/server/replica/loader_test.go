package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// fleetRecords returns the records of so many sessions. Each has a dozen
// interests, gained in no order of session, of which a few are in popular names.
func fleetRecords(sessions int) ([]state.Record, state.Size) {
	st, random := state.New(), rand.New(rand.NewPCG(1, 2))
	tokens := make([]uint64, sessions)
	for i := range tokens {
		open := &pb.Open{Nonce: uint64(i), Principal: &pb.Principal{Name: "fleet"}}
		tokens[i] = st.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: open}}})[0].Opened.Token
	}
	names := rand.NewZipf(random, 1.01, 1, 220_000)
	for round := range uint64(12) {
		random.Shuffle(sessions, func(i, j int) { tokens[i], tokens[j] = tokens[j], tokens[i] })
		for part := range slices.Chunk(tokens, 1000) {
			b := &pb.Batch{}
			for _, token := range part {
				b.AddedInterests = append(b.AddedInterests, &pb.Interest{Session: token, Name: fmt.Sprint("/fleet/addresses/", names.Uint64()), Number: round + 1})
			}
			st.Apply(0, b)
		}
	}
	return slices.Collect(st.TakeChanges().Records()), st.Size()
}

func load(records []state.Record) (*state.State, error) {
	st := state.New()
	loader := newStateLoader(st)
	for _, r := range records {
		if loader.add(r.Key, r.Value) != nil {
			break
		}
	}
	return st, loader.finish()
}

func TestLoaderRestoresEveryRecord(t *testing.T) {
	records, want := fleetRecords(loadBatch*loadBatches + 100)
	if st, err := load(records); err != nil || st.Size() != want {
		t.Errorf("loaded %+v and %v, want %+v", st.Size(), err, want)
	}
}

func TestLoaderReportsABadRecordWhereverItIs(t *testing.T) {
	records, _ := fleetRecords(2 * loadBatch * loadBatches)
	for _, at := range []int{0, len(records) / 2, len(records)} {
		withUnknown := slices.Insert(slices.Clone(records), at, state.Record{Key: []byte("\xffunknown")})
		if _, err := load(withUnknown); !errors.Is(err, version.ErrUnsupported) {
			t.Errorf("an unknown record at %d of %d gave %v", at, len(records), err)
		}
	}
}

// BenchmarkLoadAMillionSessions leaves out the files, and the reading of the store.
func BenchmarkLoadAMillionSessions(b *testing.B) {
	records, _ := fleetRecords(1_000_000)
	for b.Loop() {
		if _, err := load(records); err != nil {
			b.Fatal(err)
		}
	}
}
