package master

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestHeavyPrincipalsThatSaturateTheLoopHaveLessInTheLog(t *testing.T) {
	s, session := newScheduler(), uint64(0)
	write := func(principal string, changes int) (passed int) {
		for range changes {
			session++
			passed += len(s.add(start, &change{command: &pb.Command{Session: session}, principal: principal, size: changeOverhead}))
		}
		return passed + len(s.release(start))
	}
	saturate := func() {
		for range 3 {
			s.principals.noteLoad(true)
		}
	}
	write("fleet", 300)
	saturate()
	if passed := write("herd", 1000); passed != 1000 {
		t.Fatalf("one principal's load left the next a window of %d", passed)
	}
	saturate()
	if passed := write("herd", 1000); passed != 0 {
		t.Errorf("%d more went into the log of a saturated master", passed)
	}
	for range 16 {
		s.principals.noteLoad(false)
	}
	if passed := write("herd", 0); passed != 1000 {
		t.Errorf("%d went in once it had time", passed)
	}
}
