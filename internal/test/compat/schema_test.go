package compat

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// replicated returns the messages that are logged or stored: all of log.proto, and those of peer.proto that do not only travel.
func replicated() []protoreflect.MessageDescriptor {
	travelling := descriptors(&pb.PeerMessage{}, &pb.PeerEntry{}, &pb.PeerDigest{}, &pb.PeerFormer{}, &pb.PeerRun{})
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
	{"peer", version.PeerProtocol, descriptors(&pb.Hello{}, &pb.Welcome{}, &pb.PeerMessage{}, &pb.EarlierCall{}, &pb.EarlierChanges{})},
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

// formerNames gives the name under which the fixtures know whatever has been renamed since it
// was recorded. Names are not in the binary encoding, so only numbers and types must stay.
var formerNames = map[string]string{
	"Ack.id":                         "round",
	"Batch.added_interests":          "gained",
	"Batch.removed_interests":        "lost",
	"Call.cached_version":            "kept",
	"CellRecord.audit_cursor":        "audited",
	"CellRecord.locks_blocked":       "barred",
	"CellRecord.writes_blocked":      "writes_barred",
	"CellStats":                      "Pulse",
	"Command.unblock_locks":          "unbar",
	"Command.unblock_writes":         "unbar_writes",
	"Diagnostics":                    "Findings",
	"Diagnostics.slow_writes":        "holdups",
	"Diagnostics.stats":              "pulse",
	"HandoverState":                  "Bequest",
	"HandoverState.expiry_suspended": "amnesty",
	"InterestLogPage":                "RegisterPage",
	"InterestLogRecord":              "RegisterRecord",
	"InterestLogRecord.compact_from": "sweep_from",
	"InterestLogRecord.compacted_id": "swept",
	"InterestLogRecord.credit":       "ahead",
	"Invalidation.id":                "round",
	"NodeRecord.external_size":       "apart",
	"PeerFounding.config_hash":       "charter",
	"PeerMessage.Kind.TIMEOUT_NOW":   "SUCCEED",
	"PeerMessage.RejoinState":        "Standing",
	"PeerMessage.configured_members": "listed",
	"PeerMessage.rejoin_state":       "standing",
	"ProxyList":                      "Roster",
	"Question.slow_writes":           "holdups",
	"Question.stats":                 "pulse",
	"Renewal.unacknowledged":         "owed",
	"Reply.diagnostics":              "findings",
	"Report.proxy_list":              "roster",
	"Request.timeout":                "patience",
	"ServerFrame.no_master":          "adrift",
	"SessionLocation":                "Arrival",
	"SlowWrite":                      "Holdup",
	"SlowWrites":                     "Holdups",
	"Uplink.locations":               "arrivals",
	"Welcome.no_master":              "adrift",
}

// madeOptional lists the fields that were recorded without presence. Code that was generated from that schema sends the same bytes,
// and they mean the same. It never sends an empty value, which is now refused.
var madeOptional = []string{"CommitRequest.if_held", "DeleteRequest.if_held", "WriteRequest.if_held", "Op.if_instance", "Op.if_acl_generation", "Acquire.if_instance"}

// currentPath returns the name of a message, field, enum or value, after those that enclose it.
func currentPath(d protoreflect.Descriptor) string {
	if _, top := d.Parent().(protoreflect.FileDescriptor); top {
		return strings.TrimPrefix(string(d.FullName()), "bastion.v1.")
	}
	return currentPath(d.Parent()) + "." + string(d.Name())
}

// recordedName returns the name of d in the fixtures.
func recordedName(d protoreflect.Descriptor) string {
	return cmp.Or(formerNames[currentPath(d)], string(d.Name()))
}

// recordedPath is currentPath, with the names that the fixtures use.
func recordedPath(d protoreflect.Descriptor) string {
	if _, top := d.Parent().(protoreflect.FileDescriptor); top {
		return cmp.Or(formerNames[currentPath(d)], currentPath(d))
	}
	return recordedPath(d.Parent()) + "." + recordedName(d)
}

// schema describes fields, and the values of their enums, with a line for each.
func schema(fields []protoreflect.FieldDescriptor) (lines []string) {
	for _, f := range fields {
		kind := f.Kind().String()
		switch {
		case f.Message() != nil:
			kind = recordedPath(f.Message())
		case f.Enum() != nil:
			kind = recordedPath(f.Enum())
			for i := range f.Enum().Values().Len() {
				value := f.Enum().Values().Get(i)
				lines = append(lines, fmt.Sprintf("%s = %d", recordedPath(value), value.Number()))
			}
		}
		if f.IsList() {
			kind = "repeated " + kind
		} else if f.HasOptionalKeyword() && !slices.Contains(madeOptional, currentPath(f)) {
			kind = "optional " + kind
		}
		lines = append(lines, fmt.Sprintf("%s = %d %s", recordedPath(f), f.Number(), kind))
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
			t.Errorf("these have been changed or removed:\n%s%s", gone, incompatibilityAdvice)
		}
		if added := without(now, recorded); added != "" && v == version.Cell.Newest {
			t.Errorf("these are in no cell version:\n%s%s", added, incompatibilityAdvice)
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
					t.Errorf("these have been changed or removed:\n%sUndo that, or stop speaking this version: see internal/version/README.md.", gone)
				case added == "" || !newest:
				case *record:
					check(t, os.WriteFile(path, text(now), 0o644))
				default:
					t.Errorf("these are new:\n%sIf an older program may safely ignore them, run 'make fixtures'. If not, add a version: see internal/version/README.md.", added)
				}
			})
		}
	}
}

// JSON has names in place of numbers, so a field that a gateway's caller can reach keeps its former name there.
func TestRenamedFieldsKeepTheirJSONNames(t *testing.T) {
	for _, f := range fieldsOf(messagesIn(api.File_gateway_proto), "") {
		if former, renamed := formerNames[currentPath(f)]; renamed && f.JSONName() != former {
			t.Errorf("%s is %q in JSON, and was %q: give it a json_name", currentPath(f), f.JSONName(), former)
		}
	}
}
