package mirror

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestCopyIsWholeOnlyOnceTheFeedHasPassedTheComparison(t *testing.T) {
	w, now := &writer{record: Record{State: Copying}}, time.Now()
	expect.Is(t, w.apply(t.Context(), page{through: 8, confirmed: now}, 9), nil)
	expect.Equal(t, w.record, Record{State: Copying, Revision: 8})
	expect.Is(t, w.apply(t.Context(), page{through: 9, confirmed: now}, 9), nil)
	expect.Equal(t, w.record, Record{State: Following, Revision: 9, Confirmed: now})
}
