package fair

import (
	"fmt"
	"net"
	"slices"
	"testing"
)

func TestEachGreedyCallerGetsHalfOfWhatIsLeft(t *testing.T) {
	r, got := NewRoom(16), make([]int, 6)
	for caller := range got {
		for r.Enter(fmt.Sprint(caller)) {
			got[caller]++
		}
	}
	if want := []int{8, 4, 2, 1, 1, 0}; !slices.Equal(got, want) {
		t.Fatalf("they got %v, want %v", got, want)
	}
	for caller, places := range got {
		for range places {
			r.Leave(fmt.Sprint(caller))
		}
	}
	if r.free != 16 || len(r.held) != 0 {
		t.Fatalf("all have left, yet %d are free and it remembers %v", r.free, r.held)
	}
}

func TestASourceIsAMachine(t *testing.T) {
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"10.0.0.1:1", "[::ffff:10.0.0.1]:2", true},
		{"10.0.0.1:1", "10.0.0.2:1", false},
		{"[2001:db8::1]:1", "[2001:db8::2]:2", true},
		{"[2001:db8::1]:1", "[2001:db8:0:1::1]:1", false},
	} {
		if same := Source(c.a) == Source(c.b); same != c.same {
			t.Errorf("%s and %s are one source: %v, want %v", c.a, c.b, same, c.same)
		}
	}
}

func TestAConnectionGivesBackItsPlaceOnce(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	near, err := net.Dial("tcp", tcp.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	l := Listener(tcp, 2).(listener)
	far, err := l.Accept()
	if err != nil || l.room.free != 1 {
		t.Fatalf("%d places are free (%v), want 1", l.room.free, err)
	}
	far.Close()
	if far.Close(); l.room.free != 2 {
		t.Fatalf("%d places are free, want 2", l.room.free)
	}
}
