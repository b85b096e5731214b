package pb

import (
	"bytes"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestAFramesPartsAreCountedBeforeItIsDecoded(t *testing.T) {
	of := func(ops int) []byte {
		txn := &Txn{Ops: make([]*Op, ops)}
		return Encode(&ClientFrame{Requests: []*Request{{Change: &Change{Txn: txn}}}})
	}
	if _, err := DecodeClientFrame(of(MaxFrameParts - 3)); err != nil {
		t.Errorf("a frame at the limit: %v", err)
	}
	// The generated decoder takes field 2³²+3 for field 3, which is of acknowledgements.
	wrapped := append(protowire.AppendVarint(nil, (1<<32+3)<<3|uint64(protowire.BytesType)), 0)
	for name, frame := range map[string][]byte{
		"operations":         of(MaxFrameParts),
		"acknowledgements":   Encode(&ClientFrame{Acks: make([]*Ack, MaxFrameParts+1)}),
		"disguised messages": bytes.Repeat(wrapped, MaxFrameParts+1),
	} {
		if CheckParts(frame, &ClientFrame{}, MaxFrameParts) == nil {
			t.Errorf("too many %s were passed", name)
		}
		if _, err := DecodeClientFrame(frame); err == nil {
			t.Errorf("too many %s were decoded", name)
		}
	}
}

// The charge for a message rests on the size of its parts, and countParts on their nesting.
func TestPartsAreSmallAndNoneHoldsItsOwnType(t *testing.T) {
	var visit func(of protoreflect.MessageDescriptor, depth int)
	visit = func(of protoreflect.MessageDescriptor, depth int) {
		typ, err := protoregistry.GlobalTypes.FindMessageByName(of.FullName())
		if err != nil || depth > 10 {
			t.Fatalf("%s at depth %d: %v", of.Name(), depth, err)
		}
		if size := reflect.TypeOf(typ.Zero().Interface()).Elem().Size(); depth > 0 && size > PartBytes {
			t.Errorf("%s takes %d bytes", of.Name(), size)
		}
		for i := range of.Fields().Len() {
			if part := of.Fields().Get(i).Message(); part != nil {
				visit(part, depth+1)
			}
		}
	}
	visit(new(ClientFrame).ProtoReflect().Descriptor(), 0)
	visit(new(Uplink).ProtoReflect().Descriptor(), 0)
}
