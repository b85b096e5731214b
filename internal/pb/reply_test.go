package pb_test

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/bastion/internal/pb"
)

// A field that was added to the schema and not to For would be lost in every proxy.
func TestForKeepsEveryField(t *testing.T) {
	whole := &pb.Reply{}
	m := whole.ProtoReflect()
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		switch f := fields.Get(i); {
		case f.IsList() && f.Kind() == protoreflect.StringKind:
			m.Mutable(f).List().Append(protoreflect.ValueOfString("x"))
		case f.IsList():
			m.Mutable(f).List().AppendMutable()
		case f.Message() != nil:
			m.Mutable(f)
		case f.Kind() == protoreflect.Fixed32Kind:
			m.Set(f, protoreflect.ValueOfUint32(1))
		default:
			m.Set(f, protoreflect.ValueOfUint64(1))
		}
	}
	got := whole.For(7)
	if whole.Id = 7; !proto.Equal(got, whole) {
		t.Fatalf("got %v, want %v", got, whole)
	}
}
