package pb

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

var unknownField = protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1)

// eachPath visits the path of fields to every message that can be inside one of the given type.
func eachPath(m protoreflect.MessageDescriptor, path []protoreflect.FieldDescriptor, visit func([]protoreflect.FieldDescriptor)) {
	visit(path)
	for i := range m.Fields().Len() {
		if f := m.Fields().Get(i); f.Message() != nil {
			eachPath(f.Message(), append(slices.Clone(path), f), visit)
		}
	}
}

func TestUnknownFieldIsFoundAnywhereInABatch(t *testing.T) {
	eachPath(new(Batch).ProtoReflect().Descriptor(), nil, func(path []protoreflect.FieldDescriptor) {
		b := &Batch{}
		m := b.ProtoReflect()
		for _, f := range path {
			if f.IsList() {
				m = m.Mutable(f).List().AppendMutable().Message()
			} else {
				m = m.Mutable(f).Message()
			}
		}
		m.SetUnknown(unknownField)
		found := b.HasUnknown()
		b.DropUnknown()
		if !found || b.HasUnknown() || len(m.GetUnknown()) > 0 {
			t.Errorf("unknown.go passes over the %s in %v", m.Descriptor().Name(), b)
		}
	})
}

func TestChangeWithAnUnknownFieldIsRefused(t *testing.T) {
	op := &Op{Kind: Op_WRITE, Path: "/f"}
	r := &Request{Change: &Change{Txn: &Txn{Ops: []*Op{op}}}}
	if err := r.Validate(); err != nil {
		t.Fatal(err)
	}
	op.ProtoReflect().SetUnknown(unknownField)
	if err := r.Validate(); err.GetCode() != Code_INVALID {
		t.Errorf("got %v", err)
	}
}
