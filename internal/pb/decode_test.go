package pb

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func sampleChanges() []*Change {
	write := &Op{Kind: Op_WRITE, Path: "/state/a", Contents: []byte("new"), IfGeneration: new(uint64(7))}
	return []*Change{
		{Lane: 1, Txn: &Txn{Ops: []*Op{write}}, Fingerprint: 9},
		{Txn: &Txn{Ops: []*Op{{}, write, {Path: "/b", IfHeld: &Sequencer{Path: "/lock"}}}, ImportNumber: 3}},
		{Txn: &Txn{}}, {}, {Acquire: &Acquire{Path: "/lock", Wait: true}}, nil,
	}
}

func sampleUplink() *Uplink {
	up := &Uplink{Epoch: 3, KeepAlives: &KeepAlives{Sessions: []uint64{1, 2}, Stamps: []int64{3, 4}}, Reads: true, Tracker: 5, Reckoning: 6}
	up.Calls = []*Call{{}, {Client: 300, Session: 2, Request: &Request{Id: 9, Read: &Read{Name: "/a", Interest: 4}, Checksum: 7}, Heavy: true}}
	for _, c := range sampleChanges() {
		up.Calls = append(up.Calls, &Call{Client: 1, Request: &Request{Id: 1 << 40, Change: c, MayShed: true}})
	}
	return up
}

func sampleBatch() *Batch {
	b := &Batch{Epoch: 2, AddedInterests: []*Interest{{Session: 1, Name: "/a"}, {}}, RemovedInterests: []*Interest{{Name: "/b"}}, Time: 5}
	for _, c := range sampleChanges() {
		b.Commands = append(b.Commands, &Command{Session: 1, Request: 2, Invalidated: []string{"/a"}, Change: c, BriefError: true})
	}
	return b
}

// checkDecoders holds each decoder to the generated one, and reports whether the bytes were either message.
func checkDecoders(t *testing.T, memory *BatchMemory, encoded []byte) (isValid bool) {
	t.Helper()
	check := func(want, got interface {
		Message
		proto.Message
	}, err error) {
		wantErr := want.UnmarshalVT(encoded)
		if (err == nil) != (wantErr == nil) || err == nil && !(proto.Equal(got, want) && bytes.Equal(Encode(got), Encode(want))) {
			t.Fatalf("%x gave %v and %v, not %v and %v", encoded, got, err, want, wantErr)
		}
		isValid = isValid || err == nil
	}
	frame := slices.Clone(encoded)
	up, upErr := decodeUplink(frame)
	defer up.Release()
	batch, batchErr := memory.Decode(frame)
	clear(frame) // as the next would overwrite it
	check(&Uplink{}, &up.Uplink, upErr)
	check(&Batch{}, batch, batchErr)
	return isValid
}

func TestDecodersAgreeWithTheGeneratedOnesOnDamagedBatches(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	samples, memory, valid := []Message{sampleUplink(), sampleBatch()}, &BatchMemory{}, 0
	for i := range 40_000 {
		encoded := Encode(samples[i%2])
		for range r.IntN(3) {
			switch at := r.IntN(len(encoded)); r.IntN(4) {
			case 0:
				encoded[at] = byte(r.Uint32())
			case 1:
				encoded[at] ^= 1 << r.IntN(8)
			case 2:
				encoded[at] = encoded[r.IntN(len(encoded))]
			case 3:
				encoded = append(encoded, encoded[at:]...)
			}
		}
		if checkDecoders(t, memory, encoded) {
			valid++
		}
	}
	if valid < 16_000 {
		t.Errorf("only %d batches decoded", valid)
	}
}

func TestDecodersMergeAPartThatComesTwice(t *testing.T) {
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	twice := func(number protowire.Number, value []byte) []byte { return bytes.Repeat(field(number, value), 2) }
	change := twice(changeTxnField, twice(txnOpsField, Encode(&Op{Path: "/a"})))
	for _, encoded := range [][]byte{
		twice(uplinkCallsField, twice(callRequestField, twice(changeField, change))),
		twice(batchCommandsField, twice(changeField, change)),
	} {
		if !checkDecoders(t, &BatchMemory{}, encoded) {
			t.Errorf("%x is no batch", encoded)
		}
	}
}

// A group is a kind of field that only the generated code reads.
func TestDecodersTakeWhatFollowsAGroup(t *testing.T) {
	group := protowire.AppendTag(protowire.AppendTag(nil, 200, protowire.StartGroupType), 200, protowire.EndGroupType)
	for _, sample := range []Message{sampleUplink(), sampleBatch()} {
		if encoded := slices.Concat(Encode(sample), group, Encode(sample)); !checkDecoders(t, &BatchMemory{}, encoded) {
			t.Errorf("%x is no batch", encoded)
		}
	}
}

func TestABatchMemoryTakesEntriesOfAnySizeInTurn(t *testing.T) {
	memory, sample := &BatchMemory{}, Encode(sampleBatch())
	for _, copies := range []int{1, 40, 0, 3, keptItems, 2, 300, 1} {
		if !checkDecoders(t, memory, bytes.Repeat(sample, copies)) || cap(memory.commands)+cap(memory.interests) > 2*keptItems {
			t.Fatalf("%d copies did not decode, or left too much room", copies)
		}
	}
}

func TestUplinksOfAnySizeAreDecodedInTurn(t *testing.T) {
	for _, calls := range []int{0, 8, 9, 1, 33, MaxUplinkCalls, 200, MaxUplinkCalls + 1, 32, 7} {
		if !checkDecoders(t, &BatchMemory{}, Encode(&Uplink{Calls: slices.Repeat(sampleUplink().Calls, calls)[:calls]})) {
			t.Errorf("%d calls did not decode", calls)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(Encode(sampleUplink()))
	f.Add(Encode(sampleBatch()))
	f.Fuzz(func(t *testing.T, encoded []byte) { checkDecoders(t, &BatchMemory{}, encoded) })
}

func TestADetachedCallIsTheSame(t *testing.T) {
	for _, call := range sampleUplink().Calls {
		if copied := call.Detached(); !proto.Equal(copied, call) || copied == call || call.Request != nil && copied.Request == call.Request {
			t.Errorf("%v became %v", call, copied)
		}
	}
}
