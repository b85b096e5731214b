package coord_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestValueReadsWhatAddDoes(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, n := cell.Context(), coord.Counter{Client: cell.Dial(), Path: "/n"}
	for _, text := range []string{"", "\ufeff -7\r\n", "7\ufeff", "7\f", strings.Repeat("9", 20), "7" + strings.Repeat(" ", 256)} {
		expect.That(n.Client.Write(ctx, n.Path, []byte(text))).OK(t)
		value, readErr := n.Value(ctx)
		sum, addErr := n.Add(ctx, 0)
		if value != sum || errors.Is(readErr, bastion.ErrInvalid) != errors.Is(addErr, bastion.ErrInvalid) {
			t.Errorf("of %q, Value gives %d, %v and Add gives %d, %v", text, value, readErr, sum, addErr)
		}
	}
}
