// Command feed-load measures subscribers to a subtree, in a Bastion cell or an etcd cluster that is already running.
// It fills the subtree, has each subscriber read it and follow it, and writes at a steady rate.
// It prints the delays from when each write was due, and fails if a subscriber lacks a write or has one twice.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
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
	follow(ctx context.Context, revision uint64, got func(value []byte) (more bool)) error
}

type load struct {
	connect                  func(context.Context) (system, error)
	names, subscribers, size int
	rate                     int
	duration                 time.Duration
}

func main() {
	var l load
	cell := flag.String("cell", "", "a Bastion cell's addresses")
	etcd := flag.String("etcd", "", "or an etcd cluster's, with commas")
	timeout := flag.Duration("timeout", 10*time.Minute, "for the whole run")
	flag.IntVar(&l.names, "names", 100_000, "files in the subtree")
	flag.IntVar(&l.subscribers, "subscribers", 100, "each has a connection of its own")
	flag.IntVar(&l.size, "size", 100, "bytes in a file, from 8")
	flag.IntVar(&l.rate, "rate", 10_000, "writes a second")
	flag.DurationVar(&l.duration, "duration", 10*time.Second, "of the writes")
	flag.Parse()
	if (*cell == "") == (*etcd == "") || min(l.names, l.subscribers, l.writes(), l.size-7) < 1 {
		log.Fatal("give either -cell or -etcd, numbers above zero, and a size of 8 or more")
	}
	l.connect = func(ctx context.Context) (system, error) {
		if *cell != "" {
			return dialBastion(ctx, *cell)
		}
		return dialEtcd(*etcd)
	}
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	err := l.run(ctx)
	cancel()
	if err != nil {
		log.Fatal(err)
	}
}

func pathOf(i int) string { return fmt.Sprintf("%s/%d/%d", root, i/1000, i%1000) }

func (l load) writes() int { return int(float64(l.rate) * l.duration.Seconds()) }

func (l load) run(ctx context.Context) error {
	writer, err := l.connect(ctx)
	if err != nil {
		return err
	}
	if err := l.fill(ctx, writer); err != nil {
		return err
	}
	began := time.Now()
	subscribers := make([]subscriber, l.subscribers)
	var readers errgroup.Group
	readers.SetLimit(8) // each holds the whole subtree
	for i := range subscribers {
		readers.Go(func() (err error) {
			s := &subscribers[i]
			if s.system, err = l.connect(ctx); err == nil {
				s.revision, err = s.read(ctx)
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	fmt.Println("all have read the subtree after", time.Since(began).Round(time.Millisecond))
	return l.measure(ctx, writer, subscribers)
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

func (l load) measure(ctx context.Context, writer system, subscribers []subscriber) error {
	began := time.Now().Add(time.Second) // for all to have subscribed
	due := func(write int) time.Time {
		return began.Add(time.Duration(write) * time.Second / time.Duration(l.rate))
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(len(subscribers) + maxWrites)
	for i := range subscribers {
		all.Go(func() error { return subscribers[i].await(ctx, l.writes(), due) })
	}
	for i := 0; i < l.writes() && ctx.Err() == nil; i++ {
		time.Sleep(time.Until(due(i)))
		value := make([]byte, l.size)
		binary.LittleEndian.PutUint64(value, uint64(i))
		all.Go(func() error { return writer.write(ctx, value, pathOf(rand.IntN(l.names))) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	var delays []time.Duration
	for _, s := range subscribers {
		delays = append(delays, s.delays...)
	}
	slices.Sort(delays)
	n := len(delays)
	fmt.Printf("%d deliveries, none missed or repeated: p50 %v, p99 %v, max %v\n", n, delays[n/2], delays[n*99/100], delays[n-1])
	return nil
}

type subscriber struct {
	system
	revision uint64
	delays   []time.Duration // by write
}

func (s *subscriber) await(ctx context.Context, writes int, due func(write int) time.Time) error {
	s.delays = make([]time.Duration, writes)
	var repeated error
	err := s.follow(ctx, s.revision, func(value []byte) bool {
		write := int(binary.LittleEndian.Uint64(value))
		if s.delays[write] != 0 {
			repeated = fmt.Errorf("write %d came twice", write)
		}
		s.delays[write] = time.Since(due(write))
		writes--
		return writes > 0 && repeated == nil
	})
	return errors.Join(err, repeated)
}
