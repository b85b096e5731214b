// Command call-bench times each kind of call through each of Bastion's interfaces, and through the clients of etcd and
// ZooKeeper, on servers that it starts. It prints calls a second, for one caller and for many, and fails at a wrong answer.
//
// Run it from the repository's root. Some interfaces need etcdctl, Debian's zookeeper, or a python3 with kazoo.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion/lab/internal/testbed"
)

var (
	bin      = flag.String("bin", "bin", "the directory of bastion and bastion-lab")
	many     = flag.Int("callers", 16, "how many callers are many")
	duration = flag.Duration("duration", time.Second, "of each measurement, after a third as long to warm up")
)

// A route is one interface to one system.
type route struct {
	name, system string
	// measure returns calls a second, or errors.ErrUnsupported.
	measure func(ctx context.Context, s *testbed.Servers, k kind, callers int) (float64, error)
}

var routes = []route{
	{"go", "bastion", inProcess(dialGo)},
	{"grpc", "bastion", inProcess(dialGRPC)},
	{"json", "bastion", inProcess(dialJSON)},
	{"cli", "bastion", inProcess(dialCLI)},
	{"dns", "bastion", measureDNS},
	{"python", "bastion", inPython("python")},
	{"asyncio", "bastion", inPython("asyncio")},
	{"etcd-go", "etcd", inProcess(dialEtcd)},
	{"etcd-json", "etcd", inProcess(dialEtcdJSON)},
	{"etcdctl", "etcd", inProcess(dialEtcdctl)},
	{"zk-go", "zookeeper", inProcess(dialZooKeeper)},
	{"kazoo", "zookeeper", inPython("kazoo")},
}

func main() {
	var via, calls regexp.Regexp
	flag.TextVar(&via, "via", regexp.MustCompile(""), "a pattern for the names of the interfaces to time")
	flag.TextVar(&calls, "calls", regexp.MustCompile(""), "a pattern for the names of the calls to time")
	timeout := flag.Duration("timeout", 15*time.Minute, "for the whole run")
	flag.Parse()
	if *many < 1 || *duration <= 0 {
		log.Fatal("give a number of callers and a duration above zero")
	}
	routes = slices.DeleteFunc(routes, func(r route) bool { return !via.MatchString(r.name) })
	kinds = slices.DeleteFunc(kinds, func(k kind) bool { return !calls.MatchString(k.name) })
	if len(routes) == 0 || len(kinds) == 0 {
		log.Fatal("a pattern matches nothing")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	ctx, cancel := context.WithTimeout(ctx, *timeout)
	err := errors.Join(run(ctx, "bastion", dialGo), run(ctx, "etcd", dialEtcd), run(ctx, "zookeeper", dialZooKeeper))
	cancel()
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// run prints a line for each route to a system.
func run(ctx context.Context, system string, filler dialer) (err error) {
	own := slices.DeleteFunc(slices.Clone(routes), func(r route) bool { return r.system != system })
	if len(own) == 0 {
		return nil
	}
	servers, err := testbed.Start(system, *bin)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, servers.Close()) }()
	if _, err := servers.Master(ctx); err != nil {
		return err
	}
	if err := fill(ctx, servers, filler); err != nil {
		return fmt.Errorf("filling %s: %w", system, err)
	}
	for _, r := range own {
		fmt.Print(r.name, ":")
		for _, k := range kinds {
			err = errors.Join(err, r.print(ctx, servers, k))
		}
		fmt.Println()
	}
	return err
}

func (r route) print(ctx context.Context, servers *testbed.Servers, k kind) error {
	var rates [2]float64
	for i, callers := range []int{1, *many} {
		rate, err := r.measure(ctx, servers, k, callers)
		if errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s, %s, %d callers: %w", r.name, k.name, callers, err)
		}
		rates[i] = rate
	}
	decimals := 0
	if rates[0] < 20 {
		decimals = 1
	}
	fmt.Printf(" %s %.*f/%.*f", k.name, decimals, rates[0], decimals, rates[1])
	return nil
}

// A dialer makes a client for the i-th caller, which lasts as long as the context.
type dialer func(ctx context.Context, s *testbed.Servers, i int) (any, error)

// inProcess gives each caller a goroutine and a client.
func inProcess(dial dialer) func(context.Context, *testbed.Servers, kind, int) (float64, error) {
	return func(ctx context.Context, s *testbed.Servers, k kind, callers int) (float64, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		calls := make([]call, callers)
		for i := range calls {
			client, err := dial(ctx, s, i)
			if err != nil {
				return 0, err
			}
			if calls[i], err = k.prepare(client); err != nil {
				return 0, err
			}
		}
		if _, err := repeat(ctx, calls, *duration/3); err != nil {
			return 0, err
		}
		return repeat(ctx, calls, *duration)
	}
}

// repeat has each caller make one call after another, and returns how many all made in a second.
func repeat(ctx context.Context, calls []call, d time.Duration) (float64, error) {
	var made atomic.Int64
	var callers errgroup.Group
	began := time.Now()
	for _, call := range calls {
		callers.Go(func() (err error) {
			var n int64
			for ; err == nil && (n == 0 || time.Since(began) < d); n++ {
				err = call()
			}
			made.Add(n)
			return err
		})
	}
	err := callers.Wait()
	return float64(made.Load()) / time.Since(began).Seconds(), errors.Join(err, ctx.Err())
}
