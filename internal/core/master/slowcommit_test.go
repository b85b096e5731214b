package master_test

import "testing"

func TestAChangeDoesNotWaitOutASlowCommit(t *testing.T) {
	c := newCell(t)
	c.script("open a\nhold-log\na write /1 x\na write /2 x\na write /3 x\nadvance 50ms")
	gathered := len(c.log)
	c.script("advance 100ms")
	if gathered != 2 || len(c.log) != 3 {
		t.Errorf("%d entries were in flight and then %d, want 2 and 3", gathered, len(c.log))
	}
}
