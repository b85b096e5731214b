package guard

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestStepOfTheWallClockEndsAJobOnlyInJeopardy(t *testing.T) {
	h := &holder{state: bastion.Safe, killAt: now() + time.Hour, stepped: wallClockSteps() - 2*time.Hour}
	expect.Equal(t, h.timeToRun() > 0, true)
	h.state = bastion.Jeopardy
	expect.Equal(t, h.timeToRun() > 0, false)
	<-h.overdue()
}
