package consensus

import (
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestFollowerWithAHungDiskIsNotReady(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	hung := rest[0]
	hung.syncTime = forever
	c.write(master, 1)
	c.run(hungAfter + time.Second)
	if s := hung.status(); s.Role != Behind || !strings.Contains(s.Detail, "disk is hung") {
		t.Errorf("it is a %s, and says %q", s.Role, s.Detail)
	}
}

func TestStatusSaysWhichLossesACellWithACutLinkSurvives(t *testing.T) {
	for lost := uint32(1); lost < 1<<5; lost++ {
		if bits.OnesCount32(lost) > 2 {
			continue
		}
		c, master, rest := servingCell(t, 5)
		for _, east := range rest[:2] {
			for _, west := range rest[2:] {
				c.blocked[[2]string{east.name, west.name}] = true
				c.blocked[[2]string{west.name, east.name}] = true
			}
		}
		c.run(3 * time.Second)
		s := master.status()
		if len(s.FitVoters) != 5 || strings.Count(s.Detail, "cannot reach each other") != 4 {
			t.Fatalf("the master says %+v", s)
		}
		for _, r := range c.replicas {
			if lost&(1<<slices.Index(s.FitVoters, r.name)) != 0 {
				r.crash()
			}
		}
		c.run(10 * time.Second)
		said := bits.OnesCount32(lost) <= s.Spare || slices.Contains(s.SurvivableLosses, lost)
		if said != c.hasMaster() {
			t.Errorf("the loss of %05b of %v was called survivable: %v", lost, s.FitVoters, said)
		}
	}
}
