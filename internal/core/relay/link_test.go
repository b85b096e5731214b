package relay

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/bastion/internal/pb"
)

func nested(field protowire.Number, pieces ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), slices.Concat(pieces...))
}

func numbered(field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), value)
}

// oddFields are encodings that the generated decoders keep as unknown, though package protowire cannot read most of them.
var oddFields = [][]byte{
	numbered(100, 1),
	append(protowire.AppendVarint(nil, (1<<32|100)<<3), 0),
	append(protowire.AppendTag(nil, 100, protowire.StartGroupType), protowire.AppendTag(nil, 101, protowire.EndGroupType)...),
	slices.Concat(protowire.AppendTag(nil, 100, protowire.VarintType), bytes.Repeat([]byte{0xff}, 9), []byte{0x7f}),
}

// randomRequest returns a request in which one field may come many times. The decoder merges those, and joins their unknown fields.
func randomRequest(random *rand.Rand, id uint64) []byte {
	field := []protowire.Number{2, 3, 4, 5, 6, 7, 10, 12, 13}[random.IntN(9)]
	pieces := [][]byte{numbered(1, id)}
	for range 1 + random.IntN(3) {
		switch random.IntN(4) {
		case 0, 1:
			pieces = append(pieces, nested(field, oddFields[random.IntN(len(oddFields))]))
		case 2:
			pieces = append(pieces, nested(field, nested(100, make([]byte, random.IntN(3)*300_000))))
		default:
			pieces = append(pieces, bytes.Repeat(nested(13), random.IntN(2)*random.IntN(10_000)))
		}
	}
	return nested(1, pieces...)
}

// overLink flushes, and returns the batches as a replica would decode them.
func (w *recorder) overLink(t *testing.T) (batches []*pb.Uplink) {
	t.Helper()
	w.Flush()
	for _, sent := range w.up {
		got, err := pb.DecodeUplink(pb.Encode(sent))
		if err != nil {
			t.Fatalf("the replica would close the link: %v", err)
		}
		sameCall := func(a, b *pb.Call) bool {
			return a.Client == b.Client && a.Session == b.Session && a.Request.Id == b.Request.Id &&
				(a.Request.Validate() != nil || bytes.Equal(pb.Encode(a), pb.Encode(b)))
		}
		if !slices.EqualFunc(got.Calls, sent.Calls, sameCall) || got.Epoch != sent.Epoch || got.Reads != sent.Reads {
			t.Fatal("the replica would take other calls than were sent")
		}
		batches = append(batches, &got.Uplink)
	}
	w.up = nil
	return batches
}

// FuzzWhatARelayAcceptsItsLinkAccepts has a client send a frame, between two valid requests of another's.
func FuzzWhatARelayAcceptsItsLinkAccepts(f *testing.F) {
	f.Add(nested(1, numbered(1, 1), nested(3, oddFields[1]), nested(3, nested(100, make([]byte, 600_000)))))
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		f.Add(slices.Concat(randomRequest(random, random.Uint64N(2)), randomRequest(random, 2)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		frame, err := pb.DecodeClientFrame(encoded)
		if err != nil || len(encoded) > pb.MaxClientFrame {
			return // only this client's connection is closed
		}
		w := newRecorder(2)
		w.announce("r1", 1)
		w.ask(0, &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}})
		w.FromClient(1, 1, frame)
		w.ask(0, &pb.Request{Id: 2, Change: &pb.Change{Close: true}})
		valid := 0
		for _, batch := range w.overLink(t) {
			for _, call := range batch.Calls {
				if call.Client == 0 && call.Request.Validate() == nil {
					valid++
				}
			}
		}
		if valid != 2 {
			t.Errorf("%d of the other client's 2 requests arrived", valid)
		}
	})
}

func TestAChangeWithUnknownFieldsIsRefusedByARelayAndByAMaster(t *testing.T) {
	for _, odd := range oddFields {
		for _, padding := range []int{0, 600_000} {
			frame, err := pb.DecodeClientFrame(nested(1, numbered(1, 1), nested(4, numbered(5, 1), odd), nested(4, nested(100, make([]byte, padding)))))
			if err != nil {
				t.Fatal(err)
			}
			w := newRecorder(1)
			w.announce("r1", 1)
			w.FromClient(1, 0, frame)
			if sent := w.callers(); len(sent) > 0 || w.last.Replies[0].Error.GetCode() != pb.Code_INVALID {
				t.Errorf("with %x and %d bytes more, the relay sent %d calls and said %v", odd, padding, len(sent), w.last)
			}
			w.up = []*pb.Uplink{{Calls: []*pb.Call{{Request: frame.Requests[0]}}}} // as an older proxy would
			batches := w.overLink(t)
			if err := batches[len(batches)-1].Calls[0].Request.Validate(); err.GetCode() != pb.Code_INVALID {
				t.Errorf("with %x and %d bytes more, the master would say %v", odd, padding, err)
			}
		}
	}
}

// Each renewal entitles a client to acknowledge all that it carries, and the client chooses the ids.
func TestAFloodOfAcknowledgementsFitsTheLink(t *testing.T) {
	const frames, each = 5, pb.MaxFrameParts
	w := newRecorder(1)
	w.announce("r1", 1)
	for frame := range uint64(frames) {
		stamp := int64(frame + 1)
		w.FromClient(1, 0, &pb.ClientFrame{KeepAlive: stamp})
		renewal := &pb.Renewal{KeepAlive: stamp, Unacknowledged: make([]*pb.Invalidation, each)}
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Renewals: []*pb.SessionRenewal{{Session: 100, Renewal: renewal}}})
		f := &pb.ClientFrame{}
		for i := range uint64(each) {
			f.Acks = append(f.Acks, &pb.Ack{Epoch: 1, Id: frame*each + i})
		}
		w.FromClient(1, 0, f)
	}
	acks := 0
	for _, batch := range w.overLink(t) {
		acks += len(batch.Acks)
	}
	if acks != frames*each {
		t.Errorf("%d acknowledgements of %d arrived", acks, frames*each)
	}
}
