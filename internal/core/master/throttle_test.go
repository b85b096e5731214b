package master

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestOnlyAPrincipalThatStandsOutWaitsForTheLog(t *testing.T) {
	s, session := newScheduler(), uint64(0)
	write := func(principal string, changes int) (passed int) {
		for range changes {
			session++
			passed += len(s.add(start, &change{command: &pb.Command{Session: session}, principal: principal, size: changeOverhead}))
		}
		return passed
	}
	write("light", 1)
	for round := range 20 {
		for principal := range 50 {
			if write(strconv.Itoa(principal), 1) != 1 {
				t.Fatalf("among 50 alike, a principal with %d changes in the log had to wait", round)
			}
		}
	}
	if passed := write("herd", 1000); passed > 256 {
		t.Errorf("%d changes of a herd went into the log at once", passed)
	}
}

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

func TestKnownIssueTenantWithFivePrincipalsNeverRests(t *testing.T) {
	s, passed := newScheduler(), 0
	s.add(start, &change{command: &pb.Command{}, principal: "light", size: changeOverhead})
	const principals, each = 5, 200
	for i := range principals * each {
		passed += len(s.add(start, &change{command: &pb.Command{Session: uint64(1 + i)}, principal: strconv.Itoa(i % principals), size: changeOverhead}))
	}
	knownbug.Expect(t, func() error {
		if passed > 256 {
			return fmt.Errorf("%d of a tenant's changes went into the log at once, beside a light writer's", passed)
		}
		return nil
	})
}
