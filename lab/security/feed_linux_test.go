package security

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

// BenchmarkFloodOfFeeds has one principal follow the largest file thousands of times over, for 8 s, while another writes and follows it.
// It reports the servers' peaks. Run it with -benchtime 1x, and with GOMEMLIMIT set to the memory that each server is to count on.
func BenchmarkFloodOfFeeds(b *testing.B) {
	const feeds = 4000
	proxy, mallory := servers[1], newHolder("client", "mallory")
	path := "/" + mallory.name
	must(holder("admin").client(b, servers[0]).Commit(within(b), bastion.OpWrite(path, nil), bastion.OpSetACL(path, bastion.ACL{Read: "*", Write: "*"})))

	b.Run("that read", func(b *testing.B) {
		var commits atomic.Int64
		measureFeeds(b, path, func(ctx context.Context, since uint64, running *sync.WaitGroup) {
			client := mallory.client(b, proxy)
			for range feeds {
				running.Go(func() {
					for feed := client.Follow(path, since); errOf(feed.Next(ctx)) == nil; {
						commits.Add(1)
					}
				})
			}
		})
		b.ReportMetric(float64(commits.Load()), "flood's-commits")
	})
	b.Run("that never read", func(b *testing.B) {
		measureFeeds(b, path, func(_ context.Context, since uint64, _ *sync.WaitGroup) {
			var frame pb.ClientFrame
			for id := range uint64(feeds) {
				frame.Requests = append(frame.Requests, &pb.Request{Id: 10 + id, Feed: &pb.Feed{Path: path, Since: since, Wait: id%2 == 0}})
			}
			for range 8 {
				conn := entryPoint{server: proxy}.enter(b, mallory, &pb.Hello{})
				conn.open(b, nil)
				conn.send(&frame)
			}
		})
	})
	b.Run("that never read gRPC", func(b *testing.B) {
		measureFeeds(b, path, func(ctx context.Context, since uint64, running *sync.WaitGroup) {
			gateway := mallory.gateway(b, proxy)
			must(gateway.Stat(ctx, &api.ReadRequest{Path: path})) // so that there is one connection
			for range feeds / 2 {
				running.Go(func() { _, _ = gateway.Follow(ctx, &api.FollowRequest{Path: path, Revision: since}) }) // it may be cut off
			}
		})
	})
}

func measureFeeds(b *testing.B, path string, flood func(ctx context.Context, since uint64, running *sync.WaitGroup)) {
	alice := newHolder("client", "alice").client(b, servers[1])
	write := func() uint64 { return must(alice.Commit(within(b), bastion.OpWrite(path, make([]byte, pb.MaxFile)))) }
	first := write()
	for _, p := range cell.Processes {
		check(os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", p.PID), []byte("5"), 0)) // resets its peak
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(b.Context(), 8*time.Second)
	defer cancel()
	flood(ctx, first-1, &running)

	var longest time.Duration
	for feed := alice.Follow(path, first); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		began := time.Now()
		if written, told := write(), must(feed.Next(within(b))).Revision; told != written {
			b.Fatalf("told of revision %d, want %d", told, written)
		}
		longest = max(longest, time.Since(began))
	}
	b.ReportMetric(float64(longest.Milliseconds()), "other's-longest-ms")
	peaks := map[string]float64{}
	for _, p := range cell.Processes {
		kib := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))))[1]
		peaks[p.Role] = max(peaks[p.Role], must(strconv.ParseFloat(string(kib), 64))/1024)
		b.ReportMetric(peaks[p.Role], p.Role+"-MiB")
	}
}
