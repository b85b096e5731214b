package bastion

import (
	"context"

	"github.com/tallowmere/bastion/internal/pb"
)

// Results are what the cell worked out for a transaction.
type Results struct {
	Revision uint64
	Paths    []string // one for each OpCreateSequential, in order
	Sums     []int64  // one for each OpAdd, in order
}

// OpCreateSequential is CreateSequential as a step of a Transact.
func OpCreateSequential(prefix string, data []byte, opts ...WriteOption) Op {
	step := OpCreate(prefix, data, opts...)
	step.op.Sequential = true
	return step
}

// OpAdd is Add as a step of a Transact.
func OpAdd(path string, delta int64, opts ...WriteOption) Op {
	step := newOp(pb.Op_ADD, path, nil, opts)
	step.op.Delta = delta
	return step
}

// CreateSequential makes a file whose path is the prefix and a suffix that the cell chooses, and returns
// that path. The prefix may end with a slash. Suffixes sort, as strings, in the order in which their files
// were made, and never repeat. They are not consecutive. It needs cell version 5.
func (c *Client) CreateSequential(ctx context.Context, prefix string, data []byte, opts ...WriteOption) (path string, err error) {
	results, err := c.Transact(ctx, OpCreateSequential(prefix, data, opts...))
	if err != nil {
		return "", err
	}
	return results.Paths[0], nil
}

// Add adds to the decimal number in a file, and returns the sum. An absent or empty file counts as 0. It
// needs the rights both to read and to write, and cell version 5. It fails with ErrInvalid if the file
// holds anything else, and with ErrLimit if the sum would overflow.
func (c *Client) Add(ctx context.Context, path string, delta int64, opts ...WriteOption) (sum int64, err error) {
	results, err := c.Transact(ctx, OpAdd(path, delta, opts...))
	if err != nil {
		return 0, err
	}
	return results.Sums[0], nil
}
