package gateway

import (
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

// setSomeFields goes by the schema, so a new field that printJSON lacks fails the test.
func setSomeFields(r *rand.Rand, m protoreflect.Message) {
	value := func(zero protoreflect.Value) protoreflect.Value {
		if inner, ok := zero.Interface().(protoreflect.Message); ok {
			setSomeFields(r, inner)
			return zero
		}
		samples := []any{true, r.Uint64(), uint32(math.MaxUint32), "é\"\\\x00\n<\u2028{", []byte("\xff\xfe\"}"), protoreflect.EnumNumber(r.Int32N(9))}
		return protoreflect.ValueOf(samples[slices.IndexFunc(samples, func(s any) bool { return reflect.TypeOf(s) == reflect.TypeOf(zero.Interface()) })])
	}
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case field.IsList():
			for range r.IntN(3) {
				list := m.Mutable(field).List()
				list.Append(value(list.NewElement()))
			}
		case r.IntN(2) == 0:
			m.Set(field, value(m.NewField(field)))
		}
	}
}

func TestAnswersArePrintedAsProtobufWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		for _, m := range []proto.Message{&api.Node{}, &api.Listing{}, &api.Changes{}} {
			setSomeFields(r, m.ProtoReflect())
			var got, want any
			ours, err := printJSON(m)
			theirs := protojson.Format(m)
			if err = errors.Join(err, json.Unmarshal(ours, &got), json.Unmarshal([]byte(theirs), &want)); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("printed %s, %v; want %s", ours, err, theirs)
			}
		}
	}
	if text, err := printJSON(&api.Changes{Scan: "\xff"}); err == nil {
		t.Errorf("printed %q, which is not UTF-8", text)
	}
}

func BenchmarkLargeAnswer(b *testing.B) {
	const revision, time = 1 << 60, 1 << 41
	stat := &pb.Stat{Instance: revision, Generation: revision, AclGeneration: revision, Checksum: revision, Size: 100, Created: time, Modified: time}
	for _, m := range []proto.Message{
		&api.Node{Stat: stat, Contents: make([]byte, 250<<10)},
		&api.Listing{Entries: slices.Repeat([]*pb.DirEntry{{Name: "name-00000"}}, 10_000)},
		&api.Changes{Changes: slices.Repeat([]*pb.FeedChange{{Path: "/many/name-00000", Stat: stat, Contents: make([]byte, 100)}}, 1000)},
	} {
		for name, encode := range map[string]func(proto.Message) ([]byte, error){
			"proto": proto.Marshal, "binary": func(m proto.Message) ([]byte, error) { return binaryCodec{}.Marshal(m) },
			"protojson": protojson.Marshal, "json": printJSON,
		} {
			b.Run(string(proto.MessageName(m).Name())+"/"+name, func(b *testing.B) {
				for b.Loop() {
					if _, err := encode(m); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
