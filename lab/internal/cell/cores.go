package cell

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Cores are some of the machine's processors. With none, a process runs wherever its parent may.
type Cores []int

// SplitCores divides those that this process may use into the first n and the rest.
func SplitCores(n int) (first, rest Cores, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, nil, err
	}
	if n < 1 || n >= set.Count() {
		return nil, nil, fmt.Errorf("cannot set %d of %d cores apart: leave some on each side", n, set.Count())
	}
	var all Cores
	for i := 0; len(all) < set.Count(); i++ {
		if set.IsSet(i) {
			all = append(all, i)
		}
	}
	return all[:n], all[n:], nil
}

// Confine holds the calling thread to the cores, and so what Spawn starts from it.
func (c Cores) Confine() error {
	if len(c) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, i := range c {
		set.Set(i)
	}
	return unix.SchedSetaffinity(0, &set)
}
