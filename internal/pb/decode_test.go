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

// checkDecoder holds the decoder to the generated one, and reports whether the bytes were a message.
func checkDecoder(t *testing.T, encoded []byte) (isValid bool) {
	t.Helper()
	frame := slices.Clone(encoded)
	up := newReceivedUplink()
	defer up.Release()
	err := up.decode(frame)
	clear(frame) // as the next would overwrite it
	got, want := &up.Uplink, &Uplink{}
	wantErr := want.UnmarshalVT(encoded)
	if (err == nil) != (wantErr == nil) || err == nil && !(proto.Equal(got, want) && bytes.Equal(Encode(got), Encode(want))) {
		t.Fatalf("%x gave %v and %v, not %v and %v", encoded, got, err, want, wantErr)
	}
	return err == nil
}

func TestTheDecoderAgreesWithTheGeneratedOneOnDamagedBatches(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	valid := 0
	for range 30_000 {
		encoded := Encode(sampleUplink())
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
		if checkDecoder(t, encoded) {
			valid++
		}
	}
	if valid < 12_000 {
		t.Errorf("only %d batches decoded", valid)
	}
}

func TestTheDecoderMergesAPartThatComesTwice(t *testing.T) {
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	twice := func(number protowire.Number, value []byte) []byte { return bytes.Repeat(field(number, value), 2) }
	change := twice(changeTxnField, twice(txnOpsField, Encode(&Op{Path: "/a"})))
	if encoded := twice(uplinkCallsField, twice(callRequestField, twice(changeField, change))); !checkDecoder(t, encoded) {
		t.Errorf("%x is no batch", encoded)
	}
}

func FuzzUplinkDecoder(f *testing.F) {
	f.Add(Encode(sampleUplink()))
	f.Fuzz(func(t *testing.T, encoded []byte) { checkDecoder(t, encoded) })
}

func TestADetachedCallIsTheSame(t *testing.T) {
	for _, call := range sampleUplink().Calls {
		if copied := call.Detached(); !proto.Equal(copied, call) || copied == call || call.Request != nil && copied.Request == call.Request {
			t.Errorf("%v became %v", call, copied)
		}
	}
}
