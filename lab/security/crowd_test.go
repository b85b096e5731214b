package security

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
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
			heapBefore, stacksBefore := memory(b, proxy)
			pings := keepPinging(proxy.Addr)
			cpuBefore := cpuSeconds(b, proxy)
			b.ResetTimer()
			attempts := arrive(b, crowd, proxy.Addr)
			b.StopTimer()
			b.ReportMetric((cpuSeconds(b, proxy)-cpuBefore)*1e6/crowdSize, "cpu-µs/client")
			waits := pings()
			b.ReportMetric(float64(attempts)/crowdSize, "attempts/client")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "ping-p99-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "ping-max-ms")
			memory(b, proxy) // the first collection only ages what is pooled
			heap, stacks := memory(b, proxy)
			b.ReportMetric((heap-heapBefore)/crowdSize, "heap-KiB/client")
			b.ReportMetric((stacks-stacksBefore)/crowdSize, "stack-KiB/client")
		})
	}
}

// arrive returns once all are in. Like the library, each tries for a second at a time.
func arrive(b *testing.B, crowd []wire.Dialer, addr string) int64 {
	var attempts atomic.Int64
	var all sync.WaitGroup
	for _, dial := range crowd {
		all.Go(func() {
			for ok := true; ok; ok = clock.Sleep(b.Context(), 100*time.Millisecond) {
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

// keepPinging does so from another process, which the crowd does not slow. The
// function that it returns stops it, and gives the waits in order.
func keepPinging(addr string) func() []time.Duration {
	cmd := exec.Command(os.Args[0], addr, ca.Dir(newHolder("client", "pinger").name))
	cmd.Env = []string{"PING=1"}
	stop, out := must(cmd.StdinPipe()), json.NewDecoder(must(cmd.StdoutPipe()))
	check(errors.Join(cmd.Start(), out.Decode(new(any))))
	return func() (waits []time.Duration) {
		check(errors.Join(stop.Close(), out.Decode(&waits), cmd.Wait()))
		slices.Sort(waits)
		return waits
	}
}

func init() {
	if os.Getenv("PING") == "" {
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		io.ReadAll(os.Stdin)
		stop()
	}()
	nc, _, err := wire.Dial(ctx, showing("", pairIn(os.Args[2])).dial, os.Args[1], &pb.Hello{})
	out := json.NewEncoder(os.Stdout)
	check(errors.Join(err, out.Encode("ready")))
	var waits []time.Duration
	for clock.Sleep(ctx, 2*time.Millisecond) {
		began := time.Now()
		check(errors.Join(wire.WriteMessage(nc, &pb.ClientFrame{Ping: true}), wire.ReadMessage(nc, &pb.ServerFrame{})))
		waits = append(waits, time.Since(began))
	}
	check(out.Encode(waits))
	os.Exit(0)
}

func cpuSeconds(b *testing.B, server devcell.Process) float64 {
	_, metrics := holder("admin").request(b, server, "GET", "/metrics", "")
	return must(strconv.ParseFloat(regexp.MustCompile(`\nprocess_cpu_seconds_total (\S+)`).FindStringSubmatch(metrics)[1], 64))
}

// memory returns a server's live heap and its stacks, in KiB, after a collection.
func memory(t testing.TB, server devcell.Process) (heap, stacks float64) {
	figure := memStats(t, server)
	return figure("HeapAlloc"), figure("Stack")
}

// memStats collects a server's garbage, and returns a function that gives the figures of its runtime.MemStats, in KiB.
func memStats(t testing.TB, server devcell.Process) func(name string) float64 {
	_, profile := holder("admin").request(t, server, "GET", "/debug/pprof/heap?gc=1&debug=1", "")
	return func(name string) float64 {
		return must(strconv.ParseFloat(regexp.MustCompile("# " + name + ` = (\d+)`).FindStringSubmatch(profile)[1], 64)) / 1024
	}
}
