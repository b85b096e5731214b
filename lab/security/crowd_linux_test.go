package security

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/trust"
	"github.com/tallowmere/bastion/internal/wire"
)

const crowdSize = 6000

// BenchmarkCrowd is what a proxy sees when another is lost: a crowd connects at
// one moment, with tickets or without, while one old client goes on pinging.
// Run each case alone, with -benchtime 1x. journal/tls.md has the figures.
func BenchmarkCrowd(b *testing.B) {
	alice := must(trust.Load(ca.Dir(newHolder("client", "alice").name)))
	replica, proxy := servers[0], servers[1]
	for _, resumed := range []bool{false, true} {
		b.Run(fmt.Sprint("resumed=", resumed), func(b *testing.B) {
			crowd := make([]wire.Dialer, crowdSize)
			for i := range crowd {
				if crowd[i] = alice.ClientDialer(wire.DialerFrom(nil)); resumed {
					nc, _, err := wire.Dial(b.Context(), crowd[i], replica.Addr, &pb.Hello{})
					must(nc, err).Close()
				}
			}
			before := residentKiB(proxy.PID)
			pings := keepPinging(b, proxy.Addr)
			b.ResetTimer()
			attempts := arrive(b, crowd, proxy.Addr)
			b.StopTimer()
			waits := pings()
			b.ReportMetric(float64(attempts)/crowdSize, "attempts/client")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "ping-p99-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "ping-max-ms")
			b.ReportMetric((residentKiB(proxy.PID)-before)/crowdSize, "KiB/client")
		})
	}
}

// arrive returns once all are in. Like the library, each tries for a second at a time.
func arrive(b *testing.B, crowd []wire.Dialer, addr string) int64 {
	var attempts atomic.Int64
	var all sync.WaitGroup
	for _, dial := range crowd {
		all.Go(func() {
			for ok := true; ok; ok = wire.Sleep(b.Context(), 100*time.Millisecond) {
				attempts.Add(1)
				ctx, cancel := context.WithTimeout(b.Context(), time.Second)
				nc, _, err := wire.Dial(ctx, dial, addr, &pb.Hello{})
				if cancel(); err == nil {
					b.Cleanup(func() { nc.Close() })
					return
				}
			}
		})
	}
	all.Wait()
	return attempts.Load()
}

// keepPinging returns a function that stops it, and gives the waits in order.
func keepPinging(b *testing.B, addr string) func() []time.Duration {
	nc := must(holder("admin").greet(b, addr, &pb.Hello{}))
	ctx, stop := context.WithCancel(b.Context())
	result := make(chan []time.Duration)
	go func() {
		var waits []time.Duration
		for wire.Sleep(ctx, 2*time.Millisecond) {
			began := time.Now()
			check(wire.WriteMessage(nc, &pb.ClientFrame{Ping: true}))
			check(wire.ReadMessage(nc, &pb.ServerFrame{}))
			waits = append(waits, time.Since(began))
		}
		slices.Sort(waits)
		result <- waits
	}()
	return func() []time.Duration {
		stop()
		return <-result
	}
}

func residentKiB(pid int) float64 {
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))
	return must(strconv.ParseFloat(string(regexp.MustCompile(`VmRSS:\s+(\d+)`).FindSubmatch(status)[1]), 64))
}
