// Package exp switches variants by the time of day, for a factorial experiment.
package exp

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const Period = 500 * time.Millisecond

const (
	Master8 = iota
	Master6
	Follower4
	NoDoze
	NoLinger
	Inline
	InlinePass
	Ride
	LazyCredit
	Slack
	Light
	NoPlanner
)
const (
	Turn1 = 40 + iota
	Turn2
	OwnPass
	SliceReplica
	SliceProxy
	NoEarly
	WholeGap
)

var mask atomic.Uint64
var dir = os.Getenv("EXP")

func On(bit int) bool { return mask.Load()>>bit&1 == 1 }

func maskOf(p uint64) uint64 {
	p *= 0x9E3779B97F4A7C15
	p ^= p >> 32
	p *= 0xD6E8FEB86659FD93
	return p>>32 | 1<<NoEarly | 1<<WholeGap
}

var mu sync.Mutex
var lines []byte

func Op(op string, took time.Duration) {
	if dir == "" {
		return
	}
	mu.Lock()
	lines = fmt.Appendf(lines, "op %d %s %d\n", time.Now().Add(-took).UnixMicro(), op, took.Microseconds())
	mu.Unlock()
}

// Long notes that something has taken at least so long.
func Long(kind string, began time.Time, least time.Duration) {
	if took := time.Since(began); took >= least && dir != "" {
		mu.Lock()
		lines = fmt.Appendf(lines, "ev %d %s %d\n", began.UnixMicro(), kind, took.Microseconds())
		mu.Unlock()
	}
}

func init() {
	if dir == "" || len(os.Args) < 2 {
		return
	}
	role := os.Args[1]
	f, _ := os.Create(fmt.Sprintf("%s/%s-%d", dir, role, os.Getpid()))
	cores := runtime.GOMAXPROCS(0)
	go func() {
		var last, seen int64
		var gc debug.GCStats
		for {
			p := time.Now().UnixNano()/int64(Period) + 1
			time.Sleep(time.Until(time.Unix(0, p*int64(Period))))
			var u syscall.Rusage
			syscall.Getrusage(0, &u)
			used := u.Utime.Nano() + u.Stime.Nano()
			was, wasSlack := mask.Load(), On(Slack)
			mask.Store(maskOf(uint64(p)))
			if role == "serve" || role == "proxy" {
				want := 8
				if role == "serve" && IsMaster.Load() {
					want = min(16, cores)
					if On(Master8) {
						want = 8
						if On(Master6) {
							want = 5
						}
					}
				} else if role == "serve" && On(Follower4) {
					want = 4
				}
				if runtime.GOMAXPROCS(0) != want && p-born > 4 {
					runtime.GOMAXPROCS(want)
				}
				bit := SliceReplica
				if role == "proxy" {
					bit = SliceProxy
				}
				if was>>bit&1 == 1 != On(bit) {
					attr := unix.SchedAttr{}
					if On(bit) {
						attr.Runtime = 200_000
					}
					tasks, _ := os.ReadDir("/proc/self/task")
					for _, t := range tasks {
						tid, _ := strconv.Atoi(t.Name())
						if err := unix.SchedSetAttr(tid, &attr, 0); err != nil {
							fmt.Fprintln(f, "error in sched setattr:", err)
						}
					}
				}
				if wasSlack != On(Slack) {
					v := "50000"
					if On(Slack) {
						v = "1000"
					}
					tasks, _ := os.ReadDir("/proc/self/task")
					for _, t := range tasks {
						os.WriteFile("/proc/"+t.Name()+"/timerslack_ns", []byte(v), 0)
					}
				}
			}
			debug.ReadGCStats(&gc)
			mu.Lock()
			for i := range min(int(gc.NumGC-seen), len(gc.PauseEnd)) {
				lines = fmt.Appendf(lines, "ev %d gc 30000\n", gc.PauseEnd[i].UnixMicro()-30000)
			}
			seen = gc.NumGC
			out := lines
			lines = nil
			mu.Unlock()
			f.Write(fmt.Appendf(out, "cpu %d %d %d\n", p-1, was, (used-last)/1000))
			last = used
		}
	}()
}

var born = time.Now().UnixNano() / int64(Period)

var IsMaster atomic.Bool
