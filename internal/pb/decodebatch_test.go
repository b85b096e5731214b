package pb

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestDecodeBatchGivesWhatTheGeneratedCodeDoes(t *testing.T) {
	write := &Op{Kind: Op_WRITE, Path: "/a", Contents: []byte("x"), IfGeneration: new(uint64(0))}
	whole := Encode(&Batch{
		Epoch: 3, Version: 8, Waiting: []string{"/w"},
		Commands: []*Command{
			{Session: 1, Request: 2, Invalidated: []string{"/a"}, Change: &Change{Lane: 1, Fingerprint: 9, Txn: &Txn{Ops: []*Op{write}}}, NoNewLane: true},
			{Session: 1, Change: &Change{Txn: &Txn{Ops: []*Op{write, {}, {Path: "/c"}}, ImportNumber: 4}}},
			{Session: 2, Change: &Change{Txn: &Txn{}}},
			{Session: 3, Change: &Change{}},
			{Session: 4, Change: &Change{Acquire: &Acquire{Path: "/l"}}},
			{Session: 5, Expire: true},
			{},
		},
		AddedInterests:   []*Interest{{Session: 1, Name: "/a", Number: 1}, {}},
		RemovedInterests: []*Interest{{Session: 2, Name: "/b", Number: 2}},
	})
	dice := rand.New(rand.NewPCG(1, 2))
	for round := range 50_000 {
		data := slices.Clone(whole)
		for range round % 4 {
			data[dice.IntN(len(data))] = byte(dice.IntN(1 << dice.IntN(9)))
		}
		want := &Batch{}
		wantErr := want.UnmarshalVT(data)
		got, err := DecodeBatch(data)
		if (err == nil) != (wantErr == nil) || err == nil && (got.HasUnknown() != want.HasUnknown() || !got.HasUnknown() && !proto.Equal(got, want)) {
			t.Fatalf("%x gives %v and not %v, or another batch", data, err, wantErr)
		}
	}
}
