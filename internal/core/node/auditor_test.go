package node

import (
	"errors"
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

// hear gives an auditor one audit. Each voter, the auditor's own first, has a character. A dot is no digest. A letter
// is a sum, and a small one also has a wrong derived table.
func (as *auditor) hear(index uint64, opinions string) (err error) {
	voters := votersNamed("abcde"[:len(opinions)])
	for i, opinion := range opinions {
		d := &pb.PeerDigest{Index: index, Hash: uint64(opinion) << 8, Sum: uint64(unicode.ToUpper(opinion))}
		if i == 0 {
			err = as.addOwn(voters[0].ID, d, voters, &pb.Audit{}, state.New())
		} else if opinion != '.' {
			err = errors.Join(err, as.add(keyOf(voters[i]), d))
		}
	}
	return err
}

// A later audit has a sum of the whole state, but the derived tables of another part.
func TestLaterAuditEndsOnlyADoubtAboutSums(t *testing.T) {
	for audits, want := range map[[2]string]bool{
		{"AB...", "AAA.."}: false,
		{"AB...", "AA..."}: true,
		{"Aa...", "AAAAA"}: true,
	} {
		as := newAuditor("a", nil, time.Second)
		if err := errors.Join(as.hear(7, audits[0]), as.hear(8, audits[1])); err != nil || as.inDoubt() != want {
			t.Errorf("%s: it concludes %v, and is in doubt: %v", audits, err, as.inDoubt())
		}
	}
}

// The digests of the newer doubts come, but they are of other parts of the state.
func TestDoubtOutlastsManyLaterOnes(t *testing.T) {
	as := newAuditor("a", nil, time.Second)
	for index := range uint64(maxAudits + 1) {
		if err := as.hear(1+index, "Aa..."); err != nil {
			t.Fatal(err)
		}
	}
	for index := range uint64(maxAudits) {
		if err := as.hear(2+index, "AaA.."); err != nil {
			t.Fatal(err)
		}
	}
	if len(as.doubts) != 1 || as.doubts[1] == nil {
		t.Errorf("its doubts are %v", as.doubts)
	}
}

// A new member replays an audit from the time of a voter whose name it has taken.
func TestDigestOfAVotersNamesakeIsNotCounted(t *testing.T) {
	as := newAuditor("a", nil, time.Second)
	err := errors.Join(as.hear(7, "AB."), as.add(memberKey{"c", 99}, &pb.PeerDigest{Index: 7, Hash: 'B'}))
	if err != nil {
		t.Errorf("it concludes %v", err)
	}
}

// The second replica is outvoted. The third then restarts, and goes wrong as it replays the audit.
func TestReplayDoesNotUndoAnAuditThatAMajorityAgreedOn(t *testing.T) {
	for replay, want := range map[string]error{"ABC": nil, "ABa": nil, "ABB": ErrDiverged} {
		as := newAuditor("a", nil, time.Second)
		if err := errors.Join(as.hear(7, "ABA"), as.hear(7, replay)); !errors.Is(err, want) || as.inDoubt() {
			t.Errorf("%s: it concludes %v, and is in doubt: %v", replay, err, as.inDoubt())
		}
	}
}
