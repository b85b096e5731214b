package relay

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// A4.
func TestClientCannotSayWhoseSessionItOpens(t *testing.T) {
	w, mallory := newRecorder(0), &pb.Principal{Name: "mallory"}
	w.announce("r1", 1)
	w.Connect(1, mallory, 0)
	w.ask(1, &pb.Request{Id: 1, Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}})
	w.callers()
	if got := w.up[0].Calls[0].Request.Open.Principal; got != mallory {
		t.Fatalf("the master is told that the session is of %v", got)
	}
}
