package state

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// Release 0.7 numbers a restore as version 7 does, and knows of no restore that a later release has made.
func TestKnownIssueRestoreByRelease07NumbersBelowALaterReleases(t *testing.T) {
	first, second := newIncarnation(1, WideRangeVersion), newIncarnation(2, WideRangeVersion-1)
	if advised := newIncarnation(16*(first.number+1), WideRangeVersion-1); advised.start < first.start+wideRange {
		t.Errorf("the incarnation that is advised starts at %#x, within the range of the last", advised.start)
	}
	knownbug.Expect(t, func() error {
		if second.start <= first.start {
			return fmt.Errorf("the second restore starts at %#x, and the first at %#x", second.start, first.start)
		}
		return nil
	})
}
