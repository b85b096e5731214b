package master_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestBacklogThatLastsALeaseEndsNoGracePeriod(t *testing.T) {
	c := newCell(t)
	c.script(`other-proxy
		open a
		a write /l x
		a acquire /l
		break-link
		repeat 14 advance 1s; late-keepalive a
		advance 34s
		new-link
		advance 3s
		a holding /l`)
	if said := c.out.String(); !strings.Contains(said, "holding /l: ok") {
		t.Errorf("the holder was cut off for 48 s, and was told:\n%s", said)
	}
}

// When a large proxy dies, all its sessions are soon back elsewhere, with the rest of a grace period.
func TestSessionsThatAreBackAndLeftOutOfTheNoteKeepJustTheirGracePeriod(t *testing.T) {
	c := newCell(t)
	c.openSilent(tooManyToList)
	all := &pb.KeepAlives{Stamps: make([]int64, tooManyToList)}
	for _, sess := range c.state.Sessions.Slots() {
		all.Sessions = append(all.Sessions, sess.Token)
	}
	c.script("other-proxy\nbreak-link\nadvance 20s")
	c.fromOtherProxy(&pb.Uplink{KeepAlives: all})
	c.advance(tick) // the batch is held until its proxy is on the roster
	if s := c.master.HandoverState(c.now).Sessions[0]; s.Lease <= 0 {
		t.Fatalf("the sessions are not back: the note has %v", s)
	}
	c.script("handover\nadvance 36s")
	if n := c.state.Sessions.Len(); n != tooManyToList {
		t.Fatalf("%d sessions of %d are left, 56 s after their proxy was cut off", n, tooManyToList)
	}
	c.advance(6 * time.Second)
	if n := c.state.Sessions.Len(); n != 0 {
		t.Errorf("%d sessions are left after 62 s", n)
	}
}
