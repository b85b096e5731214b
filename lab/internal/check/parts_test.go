package check_test

import (
	"fmt"
	"testing"

	. "github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/history"
)

// Each directory's second write is slow to be acknowledged. Only a later write elsewhere shows that it was in effect.
func TestAWriteInOneDirectoryShowsAStaleReadInAnother(t *testing.T) {
	const dirs = 200
	for readAt, want := range map[at]int{4: 0, 7: dirs} {
		var s historyBuilder
		for i := range uint64(dirs) {
			path, base := fmt.Sprintf("/d%d/f", i), at(100*i)
			s.change(base, base+1, 10*i+1, history.Change{Path: path, Sum: 1})
			s.change(base+2, base+50, 10*i+2, history.Change{Path: path, Sum: 2})
			s.change(base+3, base+5, 10*i+3, history.Change{Path: fmt.Sprintf("/other%d/f", i)})
			s.Answer(call(base+readAt, base+readAt+1), history.Read, path, history.Value{Version: 10*i + 1, Sum: 1})
		}
		report := Histories([]*history.History{s.History()}, 0, Allowances{})
		if report.Checked != 4*dirs || report.Total() != want || report.Violations[StaleRead] != want {
			t.Errorf("reads at %d: %+v, want %d stale ones", readAt, report, want)
		}
	}
}
