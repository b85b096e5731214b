package agent

// In a user namespace the kernel shows every user that is not mapped as one number, usually nobody's. That number is then no identity.

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
)

var errUnmapped = errors.New("in the agent's user namespace that user cannot be told from all those that are not mapped; map it, or run the agent outside the namespace")

// A userMapping says which users the kernel can name to this process. The zero userMapping knows all of them.
type userMapping struct {
	ranges   []userRange
	overflow uint32
}

type userRange struct{ first, count uint64 }

func readUserMapping() (userMapping, error) {
	overflow, err := os.ReadFile("/proc/sys/kernel/overflowuid")
	if errors.Is(err, fs.ErrNotExist) { // as under ProcSubset=pid
		overflow, err = []byte("65534"), nil
	}
	if err != nil {
		return userMapping{}, err
	}
	table, err := os.ReadFile("/proc/self/uid_map")
	if _, selfErr := os.Stat("/proc/self"); errors.Is(err, fs.ErrNotExist) && selfErr == nil {
		return userMapping{}, nil // this kernel has no user namespaces
	} else if err != nil {
		return userMapping{}, err
	}
	return parseUserMapping(string(table), string(overflow))
}

func parseUserMapping(table, overflow string) (m userMapping, err error) {
	var mapped uint64
	for line := range strings.Lines(table) {
		var r userRange
		if _, err := fmt.Sscan(line, &r.first, new(uint64), &r.count); err != nil {
			return m, fmt.Errorf("uid_map has %q: %w", line, err)
		}
		m.ranges = append(m.ranges, r)
		mapped += r.count
	}
	if mapped == math.MaxUint32 {
		return userMapping{}, nil
	}
	m.ranges = append(m.ranges, userRange{}) // so that a namespace that maps nobody is not the zero userMapping
	_, err = fmt.Sscan(overflow, &m.overflow)
	return m, err
}

// isUnknown reports whether a number stands for no user, or for any that is not mapped.
func (m userMapping) isUnknown(user uint32) bool {
	hasUser := func(r userRange) bool { return r.first <= uint64(user) && uint64(user) < r.first+r.count }
	return m.ranges != nil && (user == m.overflow || !slices.ContainsFunc(m.ranges, hasUser))
}
