package node

import (
	"errors"
	"slices"
	"testing"
	"time"
	"unicode"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func auditorWithoutSums(marks Marks) auditor {
	as := newAuditor("a", nil, time.Second)
	as.lacksSums = true
	as.recall(marks)
	return as
}

// hearHashes gives an auditor one audit, of a state so small that this covers it. Each voter, the auditor's
// own first, has a character: a capital is an original's hash, a small letter a copy's, and a dot no digest.
func (as *auditor) hearHashes(index uint64, hashes string) (err error) {
	voters := votersNamed("abcde"[:len(hashes)])
	for i, hash := range hashes {
		d := &pb.PeerDigest{Index: index, Hash: uint64(unicode.ToUpper(hash)), Copied: unicode.IsLower(hash)}
		if i == 0 {
			err = as.addOwn(voters[0].ID, d, voters, &pb.Audit{}, state.New())
		} else if hash != '.' {
			err = errors.Join(err, as.add(keyOf(voters[i]), d))
		}
	}
	return err
}

func TestCopiesAreNoSecondOpinion(t *testing.T) {
	for hashes, want := range map[string]struct{ halts, inDoubt bool }{
		"AABbb": {false, false},
		"BbbAA": {false, true},
		"bBbAA": {false, true},
		"ABb":   {true, true},
		"Ba.":   {false, true}, // a copy may be all that is left of the right state
		"AAbbb": {false, false},
		"BAAAb": {true, true},
	} {
		as := auditorWithoutSums(Marks{})
		if err := as.hearHashes(7, hashes); errors.Is(err, ErrDisputed) != want.halts || (err != nil) != want.halts || as.inDoubt() != want.inDoubt {
			t.Errorf("%s: it concludes %v, and is in doubt: %v", hashes, err, as.inDoubt())
		}
	}
}

func TestOnlyAnUnbrokenRunOfConfirmationsEndsTheMarks(t *testing.T) {
	marked := Marks{Copied: true, Doubt: Doubt{Index: 10, Hashes: "a=1 b=2"}}
	for what, c := range map[string]struct {
		first  uint64
		audits []string
		want   Marks
	}{
		"a majority of originals":  {11, []string{"aAAA.", "aAAA.", "aAAA."}, Marks{}},
		"every voter":              {11, []string{"aaaaA", "aaaaA", "aaaaA"}, Marks{}},
		"too few audits":           {11, []string{"aAAA.", "aAAA."}, marked},
		"a majority with copies":   {11, []string{"aAAa.", "aAAa.", "aAAa.", "aAAa."}, marked},
		"a break in the run":       {11, []string{"aAAA.", "aAAA.", "aA...", "aAAA.", "aAAA."}, marked},
		"audits before the doubt":  {5, []string{"aAAA.", "aAAA.", "aAAA."}, Marks{Doubt: marked.Doubt}},
		"those, and then the rest": {8, []string{"aAAA.", "aAAA.", "aAAA.", "aAAA.", "aAAA.", "aAAA."}, Marks{}},
	} {
		as := auditorWithoutSums(marked)
		for i, hashes := range c.audits {
			if err := as.hearHashes(c.first+uint64(i), hashes); err != nil {
				t.Fatal(err)
			}
		}
		if as.marks() != c.want {
			t.Errorf("%s: the marks are %+v", what, as.marks())
		}
	}
}

// Most of the sessions that a run of audits has covered then end, as they may after an outage.
func TestTourOfTheSessionsEndsOnlyAtTheOldest(t *testing.T) {
	st := state.New()
	apply := func(c *pb.Command) state.Outcome { return st.Apply(0, &pb.Batch{Commands: []*pb.Command{c}})[0] }
	var tokens []uint64 // the newest first, as they are audited
	for range 30 {
		tokens = slices.Insert(tokens, 0, apply(&pb.Command{Open: &pb.Open{}}).Opened.Token)
	}
	as := auditorWithoutSums(Marks{Doubt: Doubt{Index: 1}})
	index := uint64(1)
	confirm := func(tokens []uint64) {
		for _, token := range tokens {
			index++
			if err := as.addOwn(1, &pb.PeerDigest{Index: index}, votersNamed("a"), &pb.Audit{Sessions: []uint64{token}}, st); err != nil {
				t.Fatal(err)
			}
		}
	}
	ended, kept := tokens[:25], tokens[25:]
	confirm(ended)
	for _, token := range ended {
		apply(&pb.Command{Session: token, Expire: true})
	}
	if confirm(kept[:4]); !as.inDoubt() {
		t.Fatal("the doubt has ended, though no audit has reached the oldest session")
	}
	if confirm(slices.Concat(kept[4:], kept, kept[:2])); as.inDoubt() {
		t.Error("the doubt has outlasted a whole tour")
	}
}
