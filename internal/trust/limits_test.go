package trust

import (
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdIsSpacedOutAndItsTailTurnedAway(t *testing.T) {
	var p pacer
	now, gap := time.Now(), handshakeShare/time.Duration(runtime.GOMAXPROCS(0))
	last, err := p.turn(now)
	if err != nil || last > 0 {
		t.Fatalf("the first waits %v: %v", last, err)
	}
	for {
		wait, err := p.turn(now)
		if errors.Is(err, errBusy) {
			break
		}
		if wait != last+gap || wait > maxWait {
			t.Fatalf("one waits %v, and the next %v", last, wait)
		}
		last = wait
	}
	if wait, err := p.turn(now.Add(time.Second)); err != nil || wait > 0 || last < maxWait-gap {
		t.Fatalf("the last waited %v; a second later the wait is %v: %v", last, wait, err)
	}
}

func TestTicketKeysRotate(t *testing.T) {
	const today = 20000
	opens := func(secret string, sealedOn int64) bool {
		return slices.Contains(ticketKeys("secret", today), ticketKeys(secret, sealedOn)[0])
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
		r := NewRefusals(slog.New(slog.NewTextHandler(&log, nil)))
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
