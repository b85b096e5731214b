package wire

import (
	"bufio"
	"bytes"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/pb"
)

var grantFrame = &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Revision: 7, Grant: &pb.Sequencer{Path: "/primary", Number: 7, Tag: 9}}}}

func TestNoAlteredByteOfAFrameChangesItsMessage(t *testing.T) {
	sent := appendFrame(nil, frame{grantFrame, grantFrame.SizeVT()})
	readers := map[string]func(data []byte, into *pb.ServerFrame) error{
		"a Conn": func(data []byte, into *pb.ServerFrame) error {
			return readBody(bytes.NewReader(data[headerLen:]), into, make([]byte, len(data)-headerLen))
		},
		"a Poller": func(data []byte, into *pb.ServerFrame) error {
			return (&splitter{limit: len(data), quota: 1, take: into.UnmarshalVT}).feed(data)
		},
	}
	for reader, read := range readers {
		for at := headerLen; at < len(sent); at++ {
			for flipped := range 256 {
				data, got := slices.Clone(sent), &pb.ServerFrame{}
				data[at] ^= byte(flipped)
				err := read(data, got)
				if isTaken := err == nil || flipped == 0; isTaken && !proto.Equal(got, grantFrame) {
					t.Fatalf("with %#x flipped in byte %d, %s read %v, %v", flipped, at, reader, got, err)
				}
			}
		}
	}
}

func TestProgramsWithAndWithoutChecksumsUnderstandEachOther(t *testing.T) {
	got := &pb.ServerFrame{}
	sent := appendFrame(nil, frame{grantFrame, grantFrame.SizeVT()})
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(sent[headerLen:], got); err != nil || !proto.Equal(got, grantFrame) {
		t.Errorf("one that knows of none reads %v, %v", got, err)
	}
	plain := pb.Encode(grantFrame)
	if message, err := verifyChecksum(plain); err != nil || !bytes.Equal(message, plain) {
		t.Errorf("a frame without one is read as %x, %v", message, err)
	}
}

// A hand-written client may be unable to skip an unknown field of another type.
func TestChecksumOfAFrameIsOneFixed64(t *testing.T) {
	sent := appendFrame(nil, frame{grantFrame, grantFrame.SizeVT()})
	if _, kind, size := protowire.ConsumeField(sent[headerLen:]); kind != protowire.Fixed64Type || size != checksumLen {
		t.Errorf("a frame begins with %d bytes of wire type %d", size, kind)
	}
}

// The rest of a frame that seems long may take hours to come, and meanwhile every heartbeat passes for progress.
func TestAlteredLengthIsRefusedWithoutWaitingForMore(t *testing.T) {
	for at := range headerLen {
		data := appendFrame(nil, frame{grantFrame, grantFrame.SizeVT()})
		data[at]++
		c := &Conn{limits: ServerLimits, in: *bufio.NewReader(bytes.NewReader(data))}
		if err := c.readFrame(&pb.ServerFrame{}); !errors.Is(err, ErrAltered) {
			t.Errorf("with byte %d altered, a Conn says %v", at, err)
		}
		if err := (&splitter{limit: ServerLimits.Frame, quota: 1}).feed(data); !errors.Is(err, ErrAltered) {
			t.Errorf("with byte %d altered, a Poller says %v", at, err)
		}
	}
}
