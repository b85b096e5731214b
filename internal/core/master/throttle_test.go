package master

import (
	"strconv"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestPrincipalsThatAreAlikeDoNotWaitForTheLog(t *testing.T) {
	s, session := newScheduler(), uint64(0)
	write := func(principal string) (passed bool) {
		session++
		return len(s.add(start, &change{command: &pb.Command{Session: session}, principal: principal, size: changeOverhead})) == 1
	}
	write("light")
	for round := range 20 {
		for principal := range 50 {
			if !write(strconv.Itoa(principal)) {
				t.Fatalf("among 50 alike, a principal with %d changes in the log had to wait", round)
			}
		}
	}
}
