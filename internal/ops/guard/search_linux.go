package guard

// This file has the searches of all the machine's processes.

import "slices"

// catchUpRounds bounds how often one search goes on to the processes that have started meanwhile.
const catchUpRounds = 100

// listProcesses is a variable so that a test can act between the listing and its use.
var listProcesses = func() ([]int, error) { return numberedEntries("/proc") }

// A search reports whether ok is true of every process that it finds, and false if it cannot tell.
type search func(ok func(pid int) bool) bool

func every(pids []int, ok func(pid int) bool) bool {
	return !slices.ContainsFunc(pids, func(pid int) bool { return !ok(pid) })
}

// everyListedProcess is quicker than everyProcess, but misses a chain of processes that each fork and exit.
func everyListedProcess(ok func(pid int) bool) bool {
	all, err := listProcesses()
	return err == nil && every(all, ok)
}

// everyProcess reports whether ok is true of every process of the machine. It also reports false if it cannot tell.
// It may ask about a process twice, and about a number that is a thread's or nobody's.
//
// A process can fork and exit after /proc is listed and before it is asked about. So we go on to ask about each number
// that has been given out since we began, in order, until there is no newer one. A child is thus asked about after its parent.
// The second listing finds a child that had its number when we began, but whose fork had not finished.
func everyProcess(ok func(pid int) bool) bool {
	asked, listed := lastPID(), map[int]bool{}
	okOnce := func(pid int) bool {
		again := listed[pid]
		listed[pid] = true
		return again || ok(pid)
	}
	for range 2 {
		if !everyListedProcess(okOnce) {
			return false
		}
	}
	for range catchUpRounds {
		last := lastPID()
		if last <= asked {
			return last == asked // or the numbers have wrapped around
		}
		for ; asked < last; asked++ {
			if !ok(asked + 1) {
				return false
			}
		}
	}
	return false
}
