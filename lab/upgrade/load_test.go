package upgrade

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

const (
	writers = 4
	pace    = 10 * time.Millisecond
)

// A load is clients of the shipped release, whatever the servers run. Half of them use
// the proxy. None of their calls may fail, and each keeps its session from start to end.
type load struct {
	t    *testing.T
	site *site
	stop func()

	lock    *bastion.Lock
	holder  *bastion.Client
	written [writers]atomic.Int64 // how many files each writer has had acknowledged

	// A write to the journal must replace it if it returns before mayAppend is set,
	// and must append if it begins after mustAppend is set.
	mayAppend, mustAppend atomic.Bool
	journalWrites         atomic.Int64
	journal               string // what it should hold
}

func startLoad(t *testing.T, s *site) *load {
	l := &load{t: t, site: s}
	l.holder = l.dial(0)
	var err error
	l.lock, err = l.holder.Acquire(l.call(), "/leader", bastion.CreateIfAbsent())
	check(t, err)

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	l.stop = func() {
		cancel()
		running.Wait()
	}
	repeat := func(step func() error) {
		running.Go(func() {
			for ; ctx.Err() == nil && !t.Failed(); time.Sleep(pace) {
				if err := step(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for w := range writers {
		c := l.dial(w)
		repeat(func() error { return l.writeFile(c, w) })
	}
	writer, reader := l.dial(0), l.dial(1)
	repeat(func() error { return l.writeJournal(writer, reader) })
	t.Cleanup(l.stop)
	return l
}

// call returns the context for one call.
func (l *load) call() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testcell.Timeout)
	l.t.Cleanup(cancel)
	return ctx
}

func (l *load) dial(i int) *bastion.Client {
	addrs := []string{l.site.addrs, l.site.Proxies[0].Addr.String()}[i%2]
	c, err := bastion.Dial(l.call(), addrs, bastion.WithPlacement(bastion.Pinned))
	check(l.t, err)
	l.t.Cleanup(func() { _ = c.Close() })
	return c
}

// file returns a writer's n'th file. Its size is one that the next version stores differently.
func file(writer int, n int64) (path, contents string) {
	path = fmt.Sprintf("/files/%d/%d", writer, n)
	return path, path + strings.Repeat(".", 500)
}

// writeFile creates, so that a write which took effect twice would fail.
func (l *load) writeFile(c *bastion.Client, writer int) error {
	path, contents := file(writer, l.written[writer].Load())
	if _, err := c.Create(l.call(), path, []byte(contents), bastion.Parents(), bastion.IfHeld(l.lock.Sequencer())); err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	l.written[writer].Add(1)
	return nil
}

// writeJournal writes, and sees through another client's cache what the write meant.
func (l *load) writeJournal(writer, reader *bastion.Client) error {
	replaced := fmt.Sprint(l.journalWrites.Load(), ";")
	appended := l.journal + replaced
	appended = appended[max(len(appended)-journalBytes, 0):]

	mustAppend := l.mustAppend.Load()
	if _, err := writer.Write(l.call(), journal, []byte(replaced)); err != nil {
		return fmt.Errorf("write the journal: %w", err)
	}
	mayAppend := l.mayAppend.Load()
	f, err := reader.Read(l.call(), journal)
	if err != nil {
		return fmt.Errorf("read the journal: %w", err)
	}
	if allowed := f.Data == replaced && !mustAppend || f.Data == appended && mayAppend; !allowed {
		return fmt.Errorf("the journal held %q, and after a write of %q holds %q", l.journal, replaced, f.Data)
	}
	l.journal = f.Data
	l.journalWrites.Add(1)
	return nil
}

// awaitProgress returns once every client has done some more, so that each stage of a test is under load.
func (l *load) awaitProgress() {
	l.t.Helper()
	counters := []*atomic.Int64{&l.journalWrites}
	var targets []int64
	for w := range writers {
		counters = append(counters, &l.written[w])
	}
	for _, counter := range counters {
		targets = append(targets, counter.Load()+20)
	}
	for i, counter := range counters {
		for ; counter.Load() < targets[i]; time.Sleep(pace) {
			if l.t.Failed() { // as it has if a call has timed out
				l.t.FailNow()
			}
		}
	}
}

// verify stops the load, and reads every acknowledged write from each replica in turn, as master.
func (l *load) verify(program string) {
	l.stop()
	check(l.t, l.holder.Check(l.call(), l.lock.Sequencer()))
	for _, r := range l.site.Replicas {
		l.site.awaitWhole()
		l.site.run(0, r.Name+" is master", program, "handover", r.Name)
		var readers sync.WaitGroup
		for w := range writers {
			readers.Go(func() {
				for n := range l.written[w].Load() {
					path, contents := file(w, n)
					l.want(r.Name, path, contents)
				}
			})
		}
		l.want(r.Name, journal, l.journal)
		readers.Wait()
	}
	l.t.Logf("each replica has the last of %d writes to the journal, and about %d files", l.journalWrites.Load(), writers*l.written[0].Load())
}

func (l *load) want(master, path, contents string) {
	if f, err := l.holder.Fetch(l.call(), path); err != nil || f.Data != contents {
		l.t.Errorf("at %s, %s holds %.40q (%v), and not what was acknowledged", master, path, f.Data, err)
	}
}
