package zookeeper

import "testing"

func TestReadersWaitForRoomInTurnAndOnlyBehindTheirOwnPrincipal(t *testing.T) {
	const size = 32 << 20
	r := newRoom(size)
	var holders []*place
	first := newPlace("greedy")
	for ; r.tryGrow(first, window); first = newPlace("greedy") {
		if holders = append(holders, first); len(holders)*window > size {
			t.Fatal("one principal has taken all the room")
		}
	}
	second := newPlace("greedy")
	if r.tryGrow(second, chargeStep) || !r.tryGrow(newPlace("other"), window) {
		t.Fatal("the wrong one waits")
	}
	for _, p := range holders {
		r.resize(p, 0)
	}
	if len(first.wake) == 0 || r.tryGrow(second, chargeStep) || !r.tryGrow(first, window) {
		t.Fatal("the first in line does not go first")
	}
	r.leaveLine(first)
	if len(second.wake) == 0 || !r.tryGrow(second, chargeStep) {
		t.Fatal("the second in line does not follow")
	}
}
