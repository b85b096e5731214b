package guard

// The job shares our limits on processes, which count threads too, and may use them up. A Go program
// crashes if it cannot start a thread. So each of our processes starts all that it will need before the job runs.

import (
	"runtime"
	"sync"

	"github.com/tallowmere/bastion/internal/ops/guard/early"
)

// A process needs a thread for each processor, one for the network poller, and one for each goroutine that is in a system call.
const (
	holderThreads   = 16
	guardianThreads = 12
	parentThreads   = 6 // of a fresh holder
	sentryThreads   = 3
)

var reserveHoldersThreads = sync.OnceFunc(func() { reserveThreads(holderThreads) })

// Prepare begins what [Run] needs, so that it is done while the caller dials and not while it holds the lock.
func Prepare() {
	useSmallThreads()
	go reserveHoldersThreads()
}

// reserveThreads leaves the runtime with at least n threads for goroutines to run on. It never ends an idle one.
func reserveThreads(n int) {
	useSmallThreads()
	early.UseFewProcessors()
	var locked, unlocked sync.WaitGroup
	locked.Add(n)
	for range n {
		unlocked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	unlocked.Wait()
}
