//go:build !linux

package agent

import (
	"errors"
	"net/netip"
)

const knowsOwners = false

func ownerOf(_, _ netip.AddrPort) (uint32, error) { return 0, errors.ErrUnsupported }
