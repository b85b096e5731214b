package master_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

var (
	oddTexts   = []string{"", "/", "//", "a", "/f", "/f/", "/f/../g", "\x00", "/" + strings.Repeat("x", 300), strings.Repeat("/x", 40_000)}
	oddNumbers = []uint64{0, 1, 2, 3, pb.MaxLanes, math.MaxUint32, math.MaxUint64}
)

// fillOddly sets so many fields of a message, and some of each message within it.
func fillOddly(dice *rand.Rand, m protoreflect.Message, count int) {
	fields := m.Descriptor().Fields()
	for range min(count, fields.Len()) {
		switch f := fields.Get(dice.IntN(fields.Len())); {
		case f.IsMap():
		case f.IsList():
			list := m.Mutable(f).List()
			list.Append(oddValue(dice, list.NewElement()))
		default:
			m.Set(f, oddValue(dice, m.NewField(f)))
		}
	}
}

func oddValue(dice *rand.Rand, zero protoreflect.Value) protoreflect.Value {
	text, number := oddTexts[dice.IntN(len(oddTexts))], oddNumbers[dice.IntN(len(oddNumbers))]
	switch v := zero.Interface().(type) {
	case protoreflect.Message:
		fillOddly(dice, v, dice.IntN(8))
	case string:
		return protoreflect.ValueOf(text)
	case bool:
		return protoreflect.ValueOf(true)
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case uint64:
		return protoreflect.ValueOf(number)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	}
	return zero
}

// The coordinator and the shards both prefetch for a request before they check it.
func TestEveryMalformedRequestIsRefused(t *testing.T) {
	r, session, _ := newGatheringRig(t)
	r.must(session, txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/f"}))
	dice := rand.New(rand.NewPCG(1, 1))
	for i := range 40 {
		up := &pb.Uplink{Epoch: r.master.Epoch(), Reads: i%2 == 0}
		for len(up.Calls) < 100 {
			request := &pb.Request{Id: 1}
			if fillOddly(dice, request.ProtoReflect(), 1+dice.IntN(3)); request.Validate() != nil {
				up.Calls = append(up.Calls, &pb.Call{Client: 1, Session: session, Request: request})
			}
		}
		r.master.Receive(r.now, link, up)
		r.master.Tick(r.now)
		r.master.StartShards()
		r.master.StopShards()
		refused, credit := 0, uint32(0)
		r.master.Collect(r.now)
		r.flush(func(_ master.LinkID, d *pb.Downlink) {
			credit += d.Taken
			for _, replies := range d.Replies {
				if replies.Reply.Error != nil {
					refused++
				}
			}
		})
		if refused != len(up.Calls) || credit != 1 {
			t.Fatalf("batch %d had %d refusals of %d calls, and earned %d credits", i, refused, len(up.Calls), credit)
		}
	}
}
