//go:build !noterms

package system

import (
	"time"

	"github.com/tallowmere/bastion"
)

func withTerms(terms Terms) []bastion.Option {
	return []bastion.Option{bastion.WithGrace(terms.Grace), bastion.WithZone(terms.Zone)}
}

func grantedGrace(c *bastion.Client) time.Duration { return c.SessionGrace() }
