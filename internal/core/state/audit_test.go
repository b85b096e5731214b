package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// auditOfInterests opens a session for each count, with so many interests of long names, and audits them all.
// The last interest of the last session has the given name.
func auditOfInterests(counts []int, number func(i int) uint64, lastName string) uint64 {
	p, _ := openAtNewest(1)
	audit := &pb.Audit{}
	for s, count := range counts {
		token := p.Apply(0, &pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{}}}})[0].Opened.Token
		var interests []*pb.Interest
		for i := range count {
			interests = append(interests, &pb.Interest{Session: token, Name: fmt.Sprint(strings.Repeat("/long", 190), i), Number: number(i)})
		}
		if s == len(counts)-1 {
			interests[count-1].Name = lastName
		}
		p.Apply(0, &pb.Batch{AddedInterests: interests})
		audit.Sessions = append(audit.Sessions, token)
	}
	return p.Audit(audit)
}

func TestAuditReachesASessionAfterLargeOnes(t *testing.T) {
	counts, consecutive := []int{auditInterests, auditInterests, 1}, func(i int) uint64 { return uint64(i + 1) }
	if auditOfInterests(counts, consecutive, "/right") == auditOfInterests(counts, consecutive, "/wrong") {
		t.Error("the audit does not see that the last session differs")
	}
}

func TestAuditCoversInterestsThatHaveOneNumber(t *testing.T) {
	counts, same := []int{2 * auditInterests}, func(int) uint64 { return 1 }
	if auditOfInterests(counts, same, "/right") == auditOfInterests(counts, same, "/wrong") {
		t.Error("the audit does not see that a name differs")
	}
}
