//go:build against

package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/driver"
)

// ownCommands returns none to a lab that build-against.sh has made.
func ownCommands() []*cobra.Command { return nil }

func (f *driverFlags) newShard(context.Context) (*driver.Shard, signaller, error) {
	if len(f.packedProxies) > 0 {
		return nil, nil, errors.New("a lab that build-against.sh has made cannot pack sessions: give today's lab the earlier program, with --bastion")
	}
	shard, err := driver.NewShard(f.Config)
	return shard, nil, err
}
