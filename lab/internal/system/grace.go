//go:build !nograce

package system

import (
	"time"

	"github.com/tallowmere/bastion"
)

func withGrace(grace time.Duration) []bastion.Option {
	return []bastion.Option{bastion.WithGrace(grace)}
}

func grantedGrace(c *bastion.Client) time.Duration { return c.SessionGrace() }
