package session_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

const notice = 100 * time.Millisecond

// tell sends an invalidation, and returns the notice that its acknowledgement says was taken.
func (c *client) tell(inv *pb.Invalidation, notice time.Duration) (taken time.Duration) {
	c.Receive(c.now, &pb.ServerFrame{Invalidations: []*pb.Invalidation{inv}, Notice: int64(notice)})
	c.Flush(func(f *pb.ClientFrame, _ bool) {
		for _, ack := range f.Acks {
			taken = time.Duration(ack.Notice)
		}
	})
	return taken
}

func onNotice(t *testing.T, notice time.Duration) *client {
	t.Helper()
	c := open(1 << 20)
	c.fill("/f")
	if taken := c.tell(&pb.Invalidation{Name: "/f"}, notice); taken != notice || !c.caches("/f") {
		t.Fatalf("it says that it took notice of %v, and its cache answers: %v", taken, c.caches("/f"))
	}
	return c
}

func TestNoticeEndsInTime(t *testing.T) {
	for name, end := range map[string]func(*client){
		"by the proxy's clock":      func(c *client) { c.now = c.now.Add(earliestEnd(notice).Sub(askedAt)) },
		"at a plain invalidation":   func(c *client) { c.tell(&pb.Invalidation{Name: "/f"}, 0) },
		"at one of the whole cache": func(c *client) { c.tell(&pb.Invalidation{Name: "/f", All: true}, notice) },
		"though it is given again": func(c *client) {
			c.tell(&pb.Invalidation{Name: "/f"}, 2*notice)
			c.now = c.now.Add(notice)
		},
	} {
		c := onNotice(t, notice)
		if end(c); c.caches("/f") {
			t.Errorf("notice does not end %s", name)
		}
	}
}

func TestNoticeEndsWithTheLease(t *testing.T) {
	c := onNotice(t, 2*cacheLease)
	if c.now = earliestEnd(cacheLease); c.caches("/f") {
		t.Error("the cache answers when its lease may be over")
	}
}

func TestNoticeIsNotTakenForWhatIsNotRead(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	c.now = c.now.Add(2500 * time.Millisecond)
	if taken := c.tell(&pb.Invalidation{Name: "/f"}, notice); taken != 0 || c.caches("/f") {
		t.Errorf("it took notice of %v, and its cache answers: %v", taken, c.caches("/f"))
	}
}

func TestNoticeDoesNotCoverALateAnswer(t *testing.T) {
	c := open(1 << 20)
	c.Read(c.now, "/f", false, func(*session.Answer, error) {})
	late, _ := c.sent()
	c.Watch(c.now, "/f", func(*session.Answer, error) {})
	c.answer(&pb.Reply{Answer: &pb.Answer{Version: 2, Cacheable: true}})
	c.tell(&pb.Invalidation{Name: "/f"}, notice)
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: late[0].Id, Answer: &pb.Answer{Version: 1}}}})
	if a := c.Cached(c.now, "/f", false); a != nil && a.Version != 2 {
		t.Errorf("the cache has gone back to version %d", a.Version)
	}
}
