//go:build noterms

package system

import (
	"time"

	"github.com/tallowmere/bastion"
)

// lab/build-against.sh chooses this file for a client that cannot ask for a grace period, or name its zone.

// Options returns none.
func (Terms) Options() []bastion.Option { return nil }

func grantedGrace(*bastion.Client) time.Duration { return bastion.DefaultGrace }
