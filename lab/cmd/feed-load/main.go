// Command feed-load measures subscribers to a subtree, in Bastion and then in etcd, each on servers that it starts.
// It fills the subtree, has each subscriber read it and follow it, writes at a steady rate, and kills the master half way.
// It prints the delays from when each write was due, and fails if a subscriber lacks a write, or has one twice or out of order.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	root      = "/feed-load"
	fillBatch = 100
	maxWrites = 1000 // in flight
)

// A system is one client's connection.
type system interface {
	write(ctx context.Context, value []byte, paths ...string) error
	read(ctx context.Context) (revision uint64, err error)
	// follow gives each value that is written after a revision, for as long as got asks for more.
	follow(ctx context.Context, revision uint64, got func(revision uint64, value []byte) (more bool)) error
	Close() error
}

type load struct {
	names, subscribers, size int
	rate, readers, atOnce    int
	duration                 time.Duration
}

func main() {
	var l load
	systems := flag.String("systems", "bastion,etcd", "any of bastion, etcd and etcd-tuned")
	bin := flag.String("bin", "bin", "the directory of bastion and bastion-lab")
	flag.IntVar(&l.readers, "readers", 100, "how many of the subscribers read the subtree; the others follow from the first's revision")
	flag.IntVar(&l.atOnce, "at-once", 8, "how many read at once; each holds the whole subtree")
	timeout := flag.Duration("timeout", 10*time.Minute, "for each system")
	flag.IntVar(&l.names, "names", 100_000, "files in the subtree")
	flag.IntVar(&l.subscribers, "subscribers", 100, "each has a connection of its own")
	flag.IntVar(&l.size, "size", 100, "bytes in a file, from 8")
	flag.IntVar(&l.rate, "rate", 10_000, "writes a second")
	flag.DurationVar(&l.duration, "duration", 10*time.Second, "of the writes")
	flag.Parse()
	if min(l.names, l.subscribers, l.readers, l.atOnce, l.writes()/3, l.size-7) < 1 {
		log.Fatal("give numbers above zero, three writes or more, and a size of 8 or more")
	}
	for name := range strings.SplitSeq(*systems, ",") {
		servers, err := startServers(name, *bin)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(name, "at", servers.Replicas[0].Addr)
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
		ctx, cancel := context.WithTimeout(ctx, *timeout)
		err = errors.Join(l.run(ctx, servers), servers.Close())
		cancel()
		stop()
		if err != nil {
			log.Fatal(err)
		}
	}
}

func pathOf(i int) string { return fmt.Sprintf("%s/%d/%d", root, i/1000, i%1000) }

func (l load) writes() int { return int(float64(l.rate) * l.duration.Seconds()) }

func (l load) run(ctx context.Context, servers *servers) error {
	if _, err := servers.Master(ctx); err != nil {
		return err
	}
	clients := make([]subscriber, 1+l.subscribers)
	for i := range clients {
		client, err := servers.connect(ctx)
		if err != nil {
			return err
		}
		defer client.Close()
		clients[i].system = client
	}
	writer, subscribers := clients[0], clients[1:]
	for _, phase := range []struct {
		name string
		do   func() error
	}{
		{"filling", func() error { return l.fill(ctx, writer) }},
		{"reading", func() error { return l.read(ctx, subscribers) }},
		{"following", func() error { return l.follow(ctx, servers, writer, subscribers) }},
	} {
		runtime.GC() // of the trees that were read, which is no part of the next phase
		used := servers.meter()
		if err := phase.do(); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		fmt.Println(" ", phase.name, used())
	}
	report("the first third, with no fault", subscribers, l.writes()/3)
	report("all", subscribers, l.writes())
	return nil
}

func (l load) read(ctx context.Context, subscribers []subscriber) error {
	var readers errgroup.Group
	readers.SetLimit(l.atOnce)
	for i := range min(l.readers, len(subscribers)) {
		readers.Go(func() (err error) {
			subscribers[i].revision, err = subscribers[i].read(ctx)
			return err
		})
	}
	err := readers.Wait()
	for i := l.readers; i < len(subscribers); i++ {
		subscribers[i].revision = subscribers[0].revision
	}
	return err
}

func (l load) fill(ctx context.Context, writer system) error {
	var writers errgroup.Group
	writers.SetLimit(16)
	for first := 0; first < l.names; first += fillBatch {
		var paths []string
		for i := first; i < min(first+fillBatch, l.names); i++ {
			paths = append(paths, pathOf(i))
		}
		writers.Go(func() error { return writer.write(ctx, make([]byte, l.size), paths...) })
	}
	return writers.Wait()
}

func (l load) follow(ctx context.Context, servers *servers, writer system, subscribers []subscriber) error {
	began := time.Now().Add(time.Second) // for all to have subscribed
	due := func(write int) time.Time {
		return began.Add(time.Duration(write) * time.Second / time.Duration(l.rate))
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(1 + len(subscribers) + maxWrites)
	all.Go(func() error {
		time.Sleep(time.Until(due(l.writes() / 2)))
		master, err := servers.Master(ctx)
		if err == nil {
			master.Kill()
		}
		return err
	})
	for i := range subscribers {
		all.Go(func() error { return subscribers[i].await(ctx, l.writes(), due) })
	}
	for i := 0; i < l.writes() && ctx.Err() == nil; i++ {
		time.Sleep(time.Until(due(i)))
		value := make([]byte, l.size)
		binary.LittleEndian.PutUint64(value, uint64(i))
		all.Go(func() error { return writer.write(ctx, value, pathOf(rand.IntN(l.names))) })
	}
	return all.Wait()
}

// report prints the delays of the first so many writes.
func report(what string, subscribers []subscriber, writes int) {
	var delays []time.Duration
	for _, s := range subscribers {
		delays = append(delays, s.delays[:writes]...)
	}
	slices.Sort(delays)
	n := len(delays)
	fmt.Printf("  %s: %d deliveries, none missed or repeated: p50 %v, p99 %v, max %v\n", what, n, delays[n/2], delays[n*99/100], delays[n-1])
}

type subscriber struct {
	system
	revision uint64
	delays   []time.Duration // by write
}

func (s *subscriber) await(ctx context.Context, writes int, due func(write int) time.Time) error {
	s.delays = make([]time.Duration, writes)
	_, resends := s.system.(etcdClient) // so one write may be made twice
	var wrong error
	err := s.follow(ctx, s.revision, func(revision uint64, value []byte) bool {
		switch write := int(binary.LittleEndian.Uint64(value)); {
		case revision <= s.revision:
			wrong = fmt.Errorf("revision %d came after %d", revision, s.revision)
		case s.delays[write] == 0:
			s.delays[write] = time.Since(due(write))
			writes--
		case !resends:
			wrong = fmt.Errorf("write %d came twice", write)
		}
		s.revision = revision
		return writes > 0 && wrong == nil
	})
	return errors.Join(err, wrong)
}
