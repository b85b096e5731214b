package compat

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/bastion/internal/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// replicated returns the messages that are logged or stored: all of log.proto, and those of peer.proto that do not only travel.
func replicated() []protoreflect.MessageDescriptor {
	travelling := descriptors(&pb.PeerMessage{}, &pb.PeerEntry{}, &pb.PeerDigest{})
	return slices.DeleteFunc(append(messagesIn(pb.File_log_proto), messagesIn(pb.File_peer_proto)...), func(m protoreflect.MessageDescriptor) bool {
		return slices.Contains(travelling, m)
	})
}

var protocols = []struct {
	name     string
	versions version.Range
	messages []protoreflect.MessageDescriptor
}{
	{"client", version.ClientProtocol, append(messagesIn(pb.File_frame_proto), messagesIn(api.File_gateway_proto)...)},
	{"proxy", version.ProxyProtocol, descriptors(&pb.Hello{}, &pb.Welcome{}, &pb.Uplink{}, &pb.Downlink{})},
	{"peer", version.PeerProtocol, descriptors(&pb.Hello{}, &pb.Welcome{}, &pb.PeerMessage{})},
	{"admin", version.AdminProtocol, descriptors(&pb.Hello{}, &pb.Welcome{}, &pb.AdminRequest{}, &pb.AdminReply{})},
}

func descriptors(messages ...proto.Message) (all []protoreflect.MessageDescriptor) {
	for _, m := range messages {
		all = append(all, m.ProtoReflect().Descriptor())
	}
	return all
}

func messagesIn(file protoreflect.FileDescriptor) (all []protoreflect.MessageDescriptor) {
	for i := range file.Messages().Len() {
		all = append(all, file.Messages().Get(i))
	}
	return all
}

// fieldsOf returns the fields of some messages and of all that they hold, except inside the one named opaque.
func fieldsOf(messages []protoreflect.MessageDescriptor, opaque protoreflect.Name) (fields []protoreflect.FieldDescriptor) {
	seen := map[protoreflect.FullName]bool{}
	for queue := slices.Clone(messages); len(queue) > 0; queue = queue[1:] {
		m := queue[0]
		if seen[m.FullName()] || m.Name() == opaque {
			continue
		}
		seen[m.FullName()] = true
		for i := range m.Fields().Len() {
			f := m.Fields().Get(i)
			fields = append(fields, f)
			if f.Message() != nil {
				queue = append(queue, f.Message())
			}
		}
	}
	return fields
}

// schema describes fields, and the values of their enums, with a line for each.
func schema(fields []protoreflect.FieldDescriptor) (lines []string) {
	for _, f := range fields {
		kind := f.Kind().String()
		switch {
		case f.Message() != nil:
			kind = string(f.Message().FullName())
		case f.Enum() != nil:
			kind = string(f.Enum().FullName())
			for i := range f.Enum().Values().Len() {
				value := f.Enum().Values().Get(i)
				lines = append(lines, fmt.Sprintf("%s.%s = %d", kind, value.Name(), value.Number()))
			}
		}
		if f.IsList() {
			kind = "repeated " + kind
		} else if f.HasOptionalKeyword() {
			kind = "optional " + kind
		}
		lines = append(lines, fmt.Sprintf("%s = %d %s", f.FullName(), f.Number(), kind))
	}
	for i, line := range lines {
		lines[i] = strings.ReplaceAll(line, "bastion.v1.", "")
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

// Even a new field is incompatible here: an older replica would halt at it.
func TestSchemaOfEntriesAndRecords(t *testing.T) {
	// A session's record holds Replies, but only those to changes. TestEntriesMeanWhatTheyDid covers their bytes.
	now := schema(fieldsOf(replicated(), "Reply"))
	eachCellVersion(t, func(t *testing.T, v uint32) {
		recorded := readLines(t, cellFixture(t, v, "schema.txt", func() []byte { return text(now) }))
		if gone := without(recorded, now); gone != "" {
			t.Errorf("these have been changed or removed:\n%s%s", gone, advice)
		}
		if added := without(now, recorded); added != "" && v == version.Cell.Newest {
			t.Errorf("these are in no cell version:\n%s%s", added, advice)
		}
	})
}

// A protocol may gain a field, provided that it is safe for the other end to ignore it.
func TestSchemaOfProtocols(t *testing.T) {
	for _, p := range protocols {
		now := schema(fieldsOf(p.messages, ""))
		for v := p.versions.Oldest; v <= p.versions.Newest; v++ {
			t.Run(fmt.Sprint(p.name, "-", v), func(t *testing.T) {
				newest := v == p.versions.Newest
				path := fixture(t, fmt.Sprintf("%s-%d.txt", p.name, v), newest, func() []byte { return text(now) })
				recorded := readLines(t, path)
				switch gone, added := without(recorded, now), without(now, recorded); {
				case gone != "":
					t.Errorf("these have been changed or removed:\n%sUndo that, or stop speaking this version: see docs/versions.md.", gone)
				case added == "" || !newest:
				case *record:
					check(t, os.WriteFile(path, text(now), 0o644))
				default:
					t.Errorf("these are new:\n%sIf an older program may safely ignore them, run 'make fixtures'. If not, add a version: see docs/versions.md.", added)
				}
			})
		}
	}
}
