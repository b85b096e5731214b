package coord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion"
)

// maxCounterBytes is the largest file that the cell adds to.
const maxCounterBytes = 256

// A Counter is a decimal number in a file. It begins at 0.
type Counter struct {
	Client *bastion.Client
	Path   string
}

// Add returns the sum. Of callers that add 1, no two get the same.
func (n Counter) Add(ctx context.Context, delta int64) (int64, error) {
	return n.Client.Add(ctx, n.Path, delta, bastion.Parents())
}

// Value reads past the cache, so that no Add waits for this client.
func (n Counter) Value(ctx context.Context) (int64, error) {
	f, err := n.Client.Fetch(ctx, n.Path)
	if err != nil && !errors.Is(err, bastion.ErrNotFound) {
		return 0, err
	}
	digits := strings.Trim(strings.TrimPrefix(f.Data, "\ufeff"), " \t\r\n")
	value, err := strconv.ParseInt(cmp.Or(digits, "0"), 10, 64)
	if err != nil || len(f.Data) > maxCounterBytes {
		return 0, fmt.Errorf("%w: %s is not a counter", bastion.ErrInvalid, n.Path)
	}
	return value, nil
}
