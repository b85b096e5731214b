package load

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

func TestOnlyAChangeMayBeShed(t *testing.T) {
	for kind, want := range map[record.Kind]record.Outcome{
		record.Change:  record.NoEffect,
		record.Read:    record.Strange,
		record.Fetch:   record.Strange,
		record.Acquire: record.Strange,
		record.Release: record.Strange,
		record.Check:   record.Strange,
	} {
		var j journal
		j.finish(&record.Op{Kind: kind}, fmt.Errorf("wrapped: %w", bastion.ErrOverloaded))
		if got := j.Ops[0].Outcome; got != want {
			t.Errorf("ErrOverloaded from %s was recorded as %q, want %q", kind, got, want)
		}
	}
}
