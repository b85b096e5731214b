// Package early limits the processors of a command that runs a job, before its first garbage collection. That takes
// a thread for every fourth processor, for good, and those count against the job's limit on processes.
//
// It imports little, so that it is initialized before the packages that fill the heap.
package early

import (
	"os"
	"runtime"
	"slices"
)

// GuardianCommand is the name of the guardian's hidden command.
const GuardianCommand = "lock-guardian"

// maxProcessors bounds how many threads run Go code at once, which would otherwise grow with the machine.
const maxProcessors = 2

func init() {
	if runsJob(os.Args) {
		UseFewProcessors()
	}
}

// UseFewProcessors may be called more than once.
func UseFewProcessors() { runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessors)) }

// runsJob takes any flag that it does not know to have a value. So it may miss a job, but takes no server for one.
func runsJob(argv []string) bool {
	for i := 1; i < len(argv); i++ {
		switch arg := argv[i]; {
		case arg == "" || arg[0] != '-':
			return arg == "lock" || arg == "elect" || arg == GuardianCommand
		case arg != "--pin" && arg != "--json" && !slices.Contains([]byte(arg), '='):
			i++
		}
	}
	return false
}
