package compat

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A corpus has a line for each entry: its bytes in hex, and then its effects. The
// line of restoreStep stands for a restore from a backup. All are applied in one term.
const (
	restoreStep = "restore"
	term        = 7
)

// step applies one entry, or restoreStep. It returns the outcomes, and hashes
// of all that replicas must agree on: those, the records to save, and the audit.
func step(t *testing.T, s *state.State, entry string) (outcomes []state.Outcome, effects string) {
	var audit uint64
	if entry == restoreStep {
		check(t, s.Reincarnate(s.Incarnation()+1))
	} else {
		b := decodeEntry(t, entry)
		outcomes = s.Apply(term, b)
		if b.Audit != nil {
			audit = s.Audit(b.Audit)
		}
	}
	return outcomes, fmt.Sprintf("outcomes=%08x records=%08x audit=%x", uint32(hashOutcomes(outcomes)), uint32(hashRecords(t, s)), audit)
}

func decodeEntry(t *testing.T, entry string) *pb.Batch {
	data, err := hex.DecodeString(entry)
	check(t, err)
	b, err := state.DecodeEntry(data)
	check(t, err)
	return b
}

func hashOutcomes(outcomes []state.Outcome) uint64 {
	h := xxhash.New()
	for _, out := range outcomes {
		fmt.Fprintln(h, out.Redo, out.Touches, out.Secret, out.Opened != nil, out.Ended != nil)
		if out.Reply != nil {
			fmt.Fprintln(h, pb.Encode(withoutErrorMessage(out.Reply)))
		}
		for _, claim := range out.Claims {
			fmt.Fprintln(h, claim.Token, claim.ID, claim.Delayed, claim.Granted())
		}
	}
	return h.Sum64()
}

func hashRecords(t *testing.T, s *state.State) uint64 {
	const sessionKind = 2 // the first byte of such a record's key
	h := xxhash.New()
	for r := range s.TakeChanges().Records() {
		if r.Key[0] == sessionKind {
			session := &pb.SessionRecord{}
			check(t, session.UnmarshalVT(r.Value))
			for i, reply := range session.Lanes {
				session.Lanes[i] = withoutErrorMessage(reply)
			}
			r.Value = pb.Encode(session)
		}
		fmt.Fprintln(h, r.Key, xxhash.Sum64(r.Value), r.Delete)
	}
	s.Saved()
	return h.Sum64()
}

// withoutErrorMessage leaves out the wording of an error, which any release may change.
func withoutErrorMessage(reply *pb.Reply) *pb.Reply {
	reply = proto.CloneOf(reply)
	if reply.GetError() != nil {
		reply.Error.Message = ""
	}
	return reply
}

func readCorpus(t *testing.T, v uint32) []string {
	path := cellFixture(t, v, "entries.txt.gz", func() []byte {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, err := w.Write(text(generateCorpus(t, v)))
		check(t, errors.Join(err, w.Close()))
		return packed.Bytes()
	})
	f, err := os.Open(path)
	check(t, err)
	defer f.Close()
	r, err := gzip.NewReader(f)
	check(t, err)
	data, err := io.ReadAll(r)
	check(t, err)
	return strings.Split(strings.TrimSpace(string(data)), "\n")
}

func TestEntriesMeanWhatTheyDid(t *testing.T) {
	eachCellVersion(t, func(t *testing.T, v uint32) {
		s := state.New()
		for i, line := range readCorpus(t, v) {
			entry, want, _ := strings.Cut(line, " ")
			if _, got := step(t, s, entry); got != want {
				if entry != restoreStep {
					entry = decodeEntry(t, entry).String()
				}
				t.Fatalf("entry %d, %.2000s\nnow gives %s,\nand gave  %s.\n%s", i, entry, got, want, incompatibilityAdvice)
			}
		}
	})
}

// No corpus reaches these limits. An older replica would apply an entry that is past one of the first
// two differently, and could not load a record whose path is past the next three.
func TestLimitsAreWhatTheyWere(t *testing.T) {
	now := []string{
		fmt.Sprint("a session's claims ", state.MaxClaims),
		fmt.Sprint("a session's interests ", state.MaxInterests),
		fmt.Sprint("bytes in a path ", name.MaxPath),
		fmt.Sprint("bytes in a part of a path ", name.MaxComponent),
		fmt.Sprint("parts in a path ", name.MaxDepth),
	}
	recorded := readLines(t, cellFixture(t, version.Cell.Newest, "limits.txt", func() []byte { return text(now) }))
	if changed := without(now, recorded); changed != "" {
		t.Errorf("these have changed:\n%s%s", changed, incompatibilityAdvice)
	}
}

func TestCorpusUsesEveryFieldAndOperation(t *testing.T) {
	used := map[string]bool{}
	for _, line := range readCorpus(t, version.Cell.Newest) {
		if entry, _, _ := strings.Cut(line, " "); entry != restoreStep {
			noteFields(decodeEntry(t, entry).ProtoReflect(), used)
		}
	}
	const mend = "have corpus_test.go make some, and record this version again"
	for _, f := range fieldsOf(descriptors(&pb.Batch{}), "") {
		if !used[string(f.FullName())] {
			t.Errorf("no entry has %s: %s", f.FullName(), mend)
		}
	}
	for _, kind := range pb.Op_Kind_name {
		if !used[kind] {
			t.Errorf("no entry has the operation %s: %s", kind, mend)
		}
	}
}

func noteFields(m protoreflect.Message, used map[string]bool) {
	if op, ok := m.Interface().(*pb.Op); ok {
		used[op.Kind.String()] = true
	}
	m.Range(func(f protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		used[string(f.FullName())] = true
		switch {
		case f.Message() == nil:
		case f.IsList():
			for i := range value.List().Len() {
				noteFields(value.List().Get(i).Message(), used)
			}
		default:
			noteFields(value.Message(), used)
		}
		return true
	})
}
