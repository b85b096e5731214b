package trust_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestAClientLeavesARevokedServer(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	thief, alice := c.serve("p1"), c.load("client", "alice").ClientDialer(plain)
	thief.creds.StopReloading()
	full, resumed := thief.want(t, alice, "alice,resumed=false"), thief.want(t, alice, "alice,resumed=true")
	_, err := c.Revoke("p1")
	must(t, err)
	wantClosedWithin(t, full, 30*time.Second)
	wantClosedWithin(t, resumed, 30*time.Second)
}

func TestARevokedServerCannotPoseToAClientWithoutTheNewList(t *testing.T) {
	c := newCell(t)
	thief, alice := c.serve("p1"), c.unaware("alice")
	thief.creds.StopReloading()
	_, err := c.Revoke("p1")
	must(t, err)
	knownbug.Expect(t, func() error {
		if _, _, err := thief.call(t, alice); err == nil {
			return errors.New("the client connected to a revoked server")
		}
		return nil
	})
}

func TestAConnectionThatHasPassedAReviewIsClosedWhenItsCertificateExpires(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	p1 := c.serve("p1")
	conn := p1.want(t, c.unaware("alice"), "alice,resumed=false")
	p1.creds.ReviewAt(time.Now())
	wantOpen(t, conn)
	p1.creds.ReviewAt(time.Now().AddDate(50, 0, 0))
	wantClosedWithin(t, conn, 10*time.Second)
}
