package node

import (
	"errors"
	"slices"
	"testing"
	"time"
	"unicode"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func votersNamed(letters string) (voters []consensus.Member) {
	for i, letter := range letters {
		voters = append(voters, consensus.Member{Name: string(letter), ID: uint64(i + 1)})
	}
	return voters
}

// hear gives an auditor one audit, of a state so small that this covers it. Each voter, the auditor's
// own first, has a character: a capital is an original's hash, a small letter a copy's, and a dot no digest.
func (as *auditor) hear(index uint64, hashes string) (err error) {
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
	for hashes, want := range map[string]struct{ setAside, inDoubt bool }{
		"AABbb": {false, false},
		"BbbAA": {false, true},
		"bBbAA": {false, true},
		"ABb":   {false, true},
		"Ba.":   {false, true}, // a copy may be all that is left of the right state
		"AAbbb": {false, false},
		"BAAAb": {true, true},
	} {
		as := newAuditor("a", nil, time.Second, Marks{})
		if err := as.hear(7, hashes); errors.Is(err, ErrDiverged) != want.setAside || (err != nil) != want.setAside || as.inDoubt() != want.inDoubt {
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
		as := newAuditor("a", nil, time.Second, marked)
		for i, hashes := range c.audits {
			if err := as.hear(c.first+uint64(i), hashes); err != nil {
				t.Fatal(err)
			}
		}
		if as.marks() != c.want {
			t.Errorf("%s: the marks are %+v", what, as.marks())
		}
	}
}

// The digests of the newer doubts come, but they are of other parts of the state.
func TestDoubtOutlastsItsDigests(t *testing.T) {
	as := newAuditor("a", nil, time.Second, Marks{})
	for index := range uint64(maxAudits + 1) {
		if err := as.hear(1+index, "AB..."); err != nil {
			t.Fatal(err)
		}
	}
	for index := range uint64(maxAudits) {
		if err := as.add(memberKey{"c", 3}, &pb.PeerDigest{Index: 2 + index, Hash: 'A'}); err != nil {
			t.Fatal(err)
		}
	}
	if len(as.doubts) > 0 || as.marks().Doubt.Index != 1 {
		t.Errorf("%d doubts have their digests, and the marks are %+v", len(as.doubts), as.marks())
	}
}

// A new member replays an audit from the time of a voter whose name it has taken.
func TestDigestOfAVotersNamesakeIsNotCounted(t *testing.T) {
	as := newAuditor("a", nil, time.Second, Marks{})
	err := errors.Join(as.hear(7, "AB."), as.add(memberKey{"c", 99}, &pb.PeerDigest{Index: 7, Hash: 'B'}))
	if err != nil {
		t.Errorf("it concludes %v", err)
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
	as := newAuditor("a", nil, time.Second, Marks{Doubt: Doubt{Index: 1}})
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
