package xp

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"time"
)

var V, N int
var at time.Time
var busy0 time.Duration
var f, _ = os.OpenFile(os.Getenv("XPLOG"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)

func Step(busy time.Duration) {
	if time.Since(at) < 150*time.Millisecond {
		return
	}
	if N > 100 {
		fmt.Fprintln(f, V, N, time.Since(at).Seconds(), (busy - busy0).Seconds())
	}
	if V&2 != 0 {
		runtime.UnlockOSThread()
	}
	V, N, at, busy0 = rand.IntN(8), 0, time.Now(), busy
	if V&2 != 0 {
		runtime.LockOSThread()
	}
}
