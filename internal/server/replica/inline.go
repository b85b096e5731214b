package replica

// To hand an input to the loop wakes a second thread, which costs a follower more than most of its passes do.
// So while passes are short, the goroutine that has read a peer's message or synced the log runs the pass itself.
// Whoever runs one holds inputQueue.owner, and is "the loop" wherever this package says so.
// Inputs still go through their queues, so their order is as it was. journal/write-path.md has the measurements.

import (
	"fmt"
	"runtime/debug"
)

// runPassIfShort has a pass taken, by the caller if that will not take long. The caller must hold no lock.
func (q *inputQueue) runPassIfShort() {
	if q.passIsShort.Load() && q.owner.TryLock() {
		q.release(q.pass())
	} else {
		q.wakeLoop()
	}
}

// crashOnPanic, deferred, ends the process without its caller's deferred calls. Those may wait for the pass, as closing a connection does.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		select {}
	}
}

// release gives up the node.
func (q *inputQueue) release(more bool) {
	q.owner.Unlock()
	if more || q.isDue() {
		q.wakeLoop()
	}
}

// isDue reports whether something should have a pass now.
func (q *inputQueue) isDue() bool {
	return len(q.urgent) > 0 || !q.gathers.Load() && q.delivered.Load()
}

func (q *inputQueue) wakeLoop() { signal(q.wake) }
