package replica

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAMachineThatDroppedPacketsIsReachedWithinAHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upAt := time.Now().Add(1250 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := eagerly(func(ctx context.Context, _ string) (net.Conn, error) {
			if time.Now().Before(upAt) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return nil, syscall.ECONNREFUSED
		})(ctx, "old:1")
		if late := time.Since(upAt); !errors.Is(err, syscall.ECONNREFUSED) || late > pb.Heartbeat {
			t.Errorf("%v after its return, it gave %v", late, err)
		}
	})
}

func TestEachMachineIsCalledForAsLongAsItsNameLeadsThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		answers := make(chan []string)
		lookUp := func(ctx context.Context, _ string) (machines []string) {
			select {
			case machines = <-answers:
			case <-ctx.Done():
			}
			return machines
		}
		var called sync.Map
		go atEachMachine(ctx, "old:7400", lookUp, justRestored, func(ctx context.Context, machine string) {
			if _, isTwice := called.LoadOrStore(machine, true); isTwice {
				t.Errorf("%s has two callers", machine)
			}
			<-ctx.Done()
			called.Delete(machine)
		})
		for _, step := range []struct{ answer, want []string }{
			{[]string{"a"}, []string{"a"}},
			{[]string{"a", "b"}, []string{"a", "b"}},
			{nil, []string{"a", "b"}},
			{[]string{"c"}, []string{"c"}},
		} {
			answers <- step.answer
			synctest.Wait()
			for _, machine := range []string{"a", "b", "c"} {
				if _, isCalled := called.Load(machine); isCalled != slices.Contains(step.want, machine) {
					t.Errorf("after the answer %v, is %s called? %v", step.answer, machine, isCalled)
				}
			}
		}
	})
}

func justRestored() time.Duration { return pauseAfterLookUp(true, 0) }

func TestANameWhereNobodyAnswersIsFollowedWithinAHeartbeat(t *testing.T) {
	for name, before := range map[string][]string{"it appears": nil, "it moves": {"off"}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			changes := time.Now().Add(time.Minute + time.Millisecond)
			lookUp := func(context.Context, string) []string {
				if time.Now().Before(changes) {
					return before
				}
				return []string{"on"}
			}
			atEachMachine(ctx, "old:7400", lookUp, justRestored, func(_ context.Context, machine string) {
				if machine != "on" {
					return
				}
				if late := time.Since(changes); late > pb.Heartbeat {
					t.Errorf("%s, and is called after %v", name, late)
				}
				stop()
			})
		})
	}
}

func TestAFollowerSeldomLooksUpAName(t *testing.T) {
	for name, answer := range map[string][]string{"it is gone": nil, "it stays": {"machine"}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), time.Hour)
			defer stop()
			lookUps := 0
			lookUp := func(context.Context, string) []string {
				lookUps++
				return answer
			}
			atEachMachine(ctx, "old:7400", lookUp, func() time.Duration { return pauseAfterLookUp(false, 0) }, func(context.Context, string) {})
			if lookUps < 3600/4 || lookUps > 3600/2 {
				t.Errorf("%s, and was looked up %d times in an hour", name, lookUps)
			}
		})
	}
}

func TestOnlyANameThatIsKnownToBeCompleteSkipsTheSearchList(t *testing.T) {
	for addr, want := range map[string]string{
		"r-0.replicas.bastion.svc.cluster.local:7400": "r-0.replicas.bastion.svc.cluster.local.:7400",
		"r-0.replicas.bastion.svc:7400":               "r-0.replicas.bastion.svc:7400",
		"r1.local:7400":                               "r1.local:7400",
		"10.0.0.1:7400":                               "10.0.0.1:7400",
	} {
		if got := rooted(addr); got != want {
			t.Errorf("%s is looked up as %s", addr, got)
		}
	}
}
