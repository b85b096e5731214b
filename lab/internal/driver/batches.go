package driver

import (
	"context"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A change has at most batchFiles files. It is sent once it has batchBytes, which the largest file cannot take past a change's limit.
const batchFiles, batchBytes = 128, 48 << 10

// inBatches has the helpers create some items, a run of them at a time. Their usual size decides how long the runs are.
func inBatches(ctx context.Context, helpers helperSessions, items, size int, create func(ctx context.Context, c *client, from, to int) error) error {
	const width = 64
	run := min(max(batchBytes/(size+1), 1), batchFiles)
	return inParallelUpTo(ctx, width, (items+run-1)/run, func(ctx context.Context, i int) error {
		return create(ctx, helpers.member(i), i*run, min((i+1)*run, items))
	})
}

// createAll creates a run of a fileset's items, but for those that begin absent.
func (c *client) createAll(ctx context.Context, fileset string, from, to int) error {
	for from < to {
		var paths []string
		var sizes []int
		for bytes := 0; from < to && bytes < batchBytes; from++ {
			if size, exists := c.w.File(fileset, from); exists {
				paths = append(paths, c.layout.files[fileset].at(from))
				sizes = append(sizes, size)
				bytes += size
			}
		}
		if len(paths) == 0 {
			return nil
		}
		if err := untilAdmitted(ctx, func() error { return c.writeAll(ctx, paths, sizes) }); err != nil {
			return err
		}
	}
	return nil
}

// writeAll writes new values as one change, which the history has as one for each file.
func (c *client) writeAll(ctx context.Context, paths []string, sizes []int) error {
	values := make([][]byte, len(paths))
	for i, size := range sizes {
		values[i] = history.NewValue(c.nextNumber(), size)
	}
	change := history.Change{Path: paths[0], Sum: history.Sum(values[0])}
	change, err := c.change(change, nil, func() (uint64, error) { return c.conn.(system.BatchWriter).WriteAll(ctx, paths, values) })
	for i := 1; i < len(paths); i++ {
		change.Path = paths[i]
		change.Sum = history.Sum(values[i])
		c.recorder.Change(change)
	}
	return err
}
