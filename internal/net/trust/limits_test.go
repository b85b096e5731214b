package trust

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
)

func TestOnlyAHandshakeThatComputesHasAPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, then := &firstStepQueue{CPUScheduler: fair.NewCPUScheduler(1)}, fair.NewCPUScheduler(1)
		occupants := func(lane *fair.CPUScheduler) int {
			ended, end := context.WithCancel(t.Context())
			end()
			leave := lane.Enter(ended, fair.Owner{})
			if leave == nil {
				return 1
			}
			leave()
			return 0
		}
		want := func(when string, inFirst, inThen int) {
			t.Helper()
			if synctest.Wait(); occupants(first.CPUScheduler) != inFirst || occupants(then) != inThen {
				t.Fatalf("%s, the schedulers have %d and %d", when, occupants(first.CPUScheduler), occupants(then))
			}
		}
		near, far := net.Pipe()
		conn, second := newPacedConn(t.Context(), near, then), newPacedConn(t.Context(), far, then)
		go far.Write([]byte{1})
		conn.Read(make([]byte, 1))
		want("while it parses the caller's hello", 0, 1)
		conn.begin(first)
		want("once it has begun", 1, 0)
		if err := second.begin(first); !errors.Is(err, errBusy) {
			t.Fatalf("a second in a scheduler for one: %v", err)
		}
		go conn.Read(make([]byte, 1))
		want("while it waits for its caller", 0, 0)
		far.Write([]byte{1})
		want("once that has spoken", 0, 1)
		conn.end()
		go far.Write([]byte{1})
		conn.Read(make([]byte, 1))
		want("after the handshake", 0, 0)
	})
}

// The handshake that is computing stalls for longer than a crowd may wait.
func TestOnlyACrowdOfHandshakesIsRefusedAfterAStall(t *testing.T) {
	for _, callers := range []int{1, fewHandshakes, 1000} {
		synctest.Test(t, func(t *testing.T) {
			first := &firstStepQueue{CPUScheduler: fair.NewCPUScheduler(1)}
			for range 2 { // the first round must leave nothing behind
				leave := first.Enter(t.Context(), fair.Owner{})
				var refused, begun atomic.Int32
				for range callers {
					go func() {
						conn := &pacedConn{ctx: t.Context()}
						defer conn.end()
						if conn.begin(first) == nil {
							begun.Add(1)
						} else {
							refused.Add(1)
						}
					}()
				}
				time.Sleep(maxWait)
				synctest.Wait()
				atOnce := int(refused.Load())
				time.Sleep(3 * time.Second)
				leave()
				synctest.Wait()
				if want := min(callers, fewHandshakes); int(begun.Load()) != want || atOnce != callers-want {
					t.Errorf("of %d callers, %d were refused within %v, and %d began, want %d", callers, atOnce, maxWait, begun.Load(), want)
				}
			}
		})
	}
}

func TestTicketKeysRotate(t *testing.T) {
	const today = 20000
	keys := func(word string, on int64) [][32]byte {
		secret, err := ParseTicketSecret(strings.Repeat(word, minTicketSecret))
		if err != nil {
			t.Fatal(err)
		}
		return secret.Keys(time.Unix(0, 0).Add(time.Duration(on) * day))
	}
	opens := func(secret string, sealedOn int64) bool {
		return slices.Contains(keys("secret", today), keys(secret, sealedOn)[0])
	}
	for age := int64(-2); age <= 8; age++ {
		if want := age >= -1 && age <= 7; opens("secret", today-age) != want {
			t.Errorf("a ticket %d days old opens: %v", age, !want)
		}
	}
	if opens("another", today) {
		t.Error("the key does not depend on the secret")
	}
}

func TestRefusalsAreCountedButNotAllLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		r := NewRefusalLog(slog.New(slog.NewTextHandler(&log, nil)))
		for range refusalsInWindow + 90 {
			r.Log()
		}
		time.Sleep(refusalWindow)
		r.Log()
		if strings.Count(log.String(), "\n") != refusalsInWindow+1 || !strings.HasSuffix(log.String(), "omitted=90\n") {
			t.Error(&log)
		}
	})
}

// A thief has a ticket key only for days that end ticketDays+resumedDays before its certificate does.
func TestATicketIsNotRenewedForEver(t *testing.T) {
	var tickets ticketCache
	b, began := &bundle{}, time.Now()
	for days := range ticketDays + 1 {
		cache := tickets.under(b, began.Add(time.Duration(days)*day))
		if _, kept := cache.Get(""); kept != (days > 0 && days < ticketDays) {
			t.Errorf("%d days after a full handshake, and one after a resumption, it has a ticket: %v", days, kept)
		}
		cache.Put("", &tls.ClientSessionState{})
	}
}
