//go:build !noterms

package system

import (
	"time"

	"github.com/tallowmere/bastion"
)

// Options returns those that ask for the grace period and the zone, if the client has any such.
func (terms Terms) Options() []bastion.Option {
	return []bastion.Option{bastion.WithGrace(terms.Grace), bastion.WithZone(terms.Zone)}
}

func grantedGrace(c *bastion.Client) time.Duration { return c.SessionGrace() }
