package wire

import (
	"net"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A welcomer welcomes anybody, and notes that it did.
type welcomer struct {
	Service
	seen *bool
}

func (welcomer) Gate() *Gate { return NewGate() }

func (w welcomer) Welcome(*pb.Hello) *pb.Welcome {
	*w.seen = true
	return &pb.Welcome{}
}

// greeting returns the answer to a hello, and whether the service got to see it.
func greeting(t *testing.T, hello *pb.Hello) (welcome *pb.Welcome, seen bool) {
	near, far := net.Pipe()
	defer near.Close()
	greeted := make(chan struct{})
	go func() {
		defer close(greeted)
		_, _ = acceptHello(far, welcomer{seen: &seen})
	}()
	welcome = &pb.Welcome{}
	if err := WriteMessage(near, hello); err != nil {
		t.Fatal(err)
	}
	if err := ReadMessage(near, welcome); err != nil {
		t.Fatal(err)
	}
	<-greeted
	return welcome, seen
}

func TestNewestCommonVersionIsSpoken(t *testing.T) {
	defer func(real version.Range) { version.ClientProtocol = real }(version.ClientProtocol)
	version.ClientProtocol = version.Range{Oldest: 3, Newest: 5}
	for _, c := range []struct{ oldest, newest, want uint32 }{
		{0, 3, 3}, {0, 5, 5}, {1, 4, 4}, {4, 9, 5}, {1, 9, 5},
		{0, 0, 0}, {0, 2, 0}, {0, 6, 0}, {1, 2, 0}, {6, 9, 0}, {5, 3, 0},
	} {
		welcome, seen := greeting(t, &pb.Hello{OldestVersion: c.oldest, Version: c.newest})
		refused := strings.Contains(welcome.Error.GetMessage(), "speaks version 3-5 of the client protocol")
		if welcome.Version != c.want || refused != (c.want == 0) || seen == refused {
			t.Errorf("offered %d to %d: got %v, want version %d", c.oldest, c.newest, welcome, c.want)
		}
	}
}

// Programs from before there were cell versions say 1 in every role, and refuse any other number.
func TestServersWithoutCellVersionsAreRefusedBothWays(t *testing.T) {
	for _, role := range []pb.Hello_Role{pb.Hello_PEER, pb.Hello_SNAPSHOT, pb.Hello_PROXY, pb.Hello_ADMIN} {
		if welcome, seen := greeting(t, &pb.Hello{Role: role, Version: 1}); welcome.Error == nil || seen {
			t.Errorf("one that calls as %v is let in", role)
		}
		ours := &pb.Hello{Role: role}
		offerVersions(ours)
		if ours.Version == 1 {
			t.Errorf("one would let us in as %v", role)
		}
	}
}
