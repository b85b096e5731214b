package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// The last client's answer is held in both of the fleets that eachHeld makes.
const lastHeld = 4 * firstFrames

func eachHeld(t *testing.T, test func(*testing.T, *fleet)) {
	t.Run("its own answer", func(t *testing.T) { test(t, newUnsharedPolls(t, lastHeld)) })
	t.Run("a shared answer", func(t *testing.T) {
		f := newFleet(t, lastHeld+1)
		for id := range ClientID(lastHeld + 1) {
			f.send(id+1, &pb.ClientFrame{Receipt: true})
			f.poll(id + 1)
		}
		for len(f.calls) > 0 {
			f.reply(fileAt(10, 11))
		}
		test(t, f)
	})
}

// sendTheRest lets every turn come.
func (f *fleet) sendTheRest() {
	for len(f.fanouts.news) > 0 {
		f.wait(10 * time.Millisecond)
	}
}

func (f *fleet) read(id ClientID, name string) {
	f.ask(id, &pb.Request{Read: &pb.Read{Name: name, Interest: 5, Known: 10}})
}

func TestHeldAnswerGoesOnceWithItsClientsRenewal(t *testing.T) {
	eachHeld(t, func(t *testing.T, f *fleet) {
		f.keepAlive(lastHeld)
		f.wantHeard(lastHeld, "")
		f.renew()
		f.wantHeard(lastHeld, "renewal, cache 11")
		f.sendTheRest()
		f.wantHeard(lastHeld, "")
		if c := f.Handle(lastHeld); len(c.held) > 0 || c.firstHeld[0] != nil {
			t.Error("the call is still kept")
		}
	})
}

func TestReadOfTheNameFetchesAHeldAnswerAndSparesTheMaster(t *testing.T) {
	eachHeld(t, func(t *testing.T, f *fleet) {
		f.send(lastHeld, &pb.ClientFrame{Receipt: true, ReadsFromPolls: true})
		f.read(lastHeld, "/f")
		f.wantHeard(lastHeld, "cache 11, error")
		if n := f.Stats().Errors[pb.Code_OVERLOADED]; n > 0 {
			t.Errorf("operators are shown %d refusals for overload", n)
		}
		f.wantAsked()
		f.sendTheRest()
		f.wantHeard(lastHeld, "")
	})
}

func TestOtherReadsGoToTheMasterThoughAnAnswerIsHeld(t *testing.T) {
	eachHeld(t, func(_ *testing.T, f *fleet) {
		f.read(lastHeld-1, "/f") // it has not said that it reads from polls
		f.send(lastHeld, &pb.ClientFrame{Receipt: true, ReadsFromPolls: true})
		f.read(lastHeld, "/g")
		f.wantHeard(lastHeld-1, "")
		f.wantHeard(lastHeld, "")
		f.wantAsked(lastHeld-1, lastHeld)
	})
}

// C10 holds however an answer leaves, and one without leave to cache ends no read.
func TestHeldAnswerThatIsOvertakenDoesNotServeARead(t *testing.T) {
	eachHeld(t, func(_ *testing.T, f *fleet) {
		f.invalidate(2, "/f")
		f.send(lastHeld, &pb.ClientFrame{Receipt: true, ReadsFromPolls: true})
		clear(f.heard)
		f.read(lastHeld, "/f")
		f.wantHeard(lastHeld, "use 11")
		f.wantAsked(lastHeld)
	})
}
