//go:build linux

package promises

import (
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"
)

// A fault leaves a majority of the replicas well and connected, as P10 asks.
type fault struct {
	name string
	// strike returns the servers that are not well until mend is called.
	strike func(tr *trial, master *process) (victims []*process, mend func())
}

var faults = []fault{
	noFault, killedMaster, pausedMaster, lossOfMaster(isolated),
	{"the master hears nobody", func(tr *trial, master *process) ([]*process, func()) {
		tr.net.block(everyone, master.host)
		return []*process{master}, tr.net.heal
	}},
	slowMaster,
	{"the master's large packets are held up", holdLargePackets},
	{"the master is starved", starve},
	masterCutFromProxies, cutOffProxy,
	{"a proxy hangs", func(tr *trial, _ *process) ([]*process, func()) {
		tr.proxies[1].pause()
		return tr.proxies[1:], tr.proxies[1].resume
	}},
	{"the master is slow, a follower is dead, and a proxy is cut off", func(tr *trial, master *process) ([]*process, func()) {
		follower := tr.except(master)[rand.N(4)]
		kill(follower)
		_, mendMaster := slowMaster.strike(tr, master)
		proxies, mendProxy := cutOffProxy.strike(tr, master)
		return append(proxies, master, follower), func() {
			follower.start()
			mendMaster()
			mendProxy()
		}
	}},
	bareMajority,
}

var (
	noFault      = fault{"no fault", func(*trial, *process) ([]*process, func()) { return nil, func() {} }}
	killedMaster = lossOfMaster(killed)
	pausedMaster = lossOfMaster(paused)
	bareMajority = fault{"a bare majority restarts", restartBareMajority}

	slowMaster = fault{"the master's link is slow", func(tr *trial, master *process) ([]*process, func()) {
		tr.net.readDelays.Store(master.host, readDelay(func(int) { time.Sleep(300 * time.Millisecond) }))
		return []*process{master}, tr.net.readDelays.Clear
	}}
	// There are no victims: those who can reach only these servers must be served through tunnels.
	masterCutFromProxies = fault{"the master is cut from the proxies and a follower", func(tr *trial, master *process) ([]*process, func()) {
		tr.net.separate([]*process{master}, append(tr.except(master)[:1], tr.proxies...))
		return nil, tr.net.heal
	}}
	cutOffProxy = fault{"a proxy is cut off", func(tr *trial, _ *process) ([]*process, func()) {
		p := tr.proxies[0]
		directions := [][]link{{{p.host, everyone}}, {{everyone, p.host}}, {{p.host, everyone}, {everyone, p.host}}}
		for _, l := range directions[rand.N(len(directions))] {
			tr.net.block(l.from, l.to)
		}
		return []*process{p}, tr.net.heal
	}}
)

func lossOfMaster(l loss) fault {
	return fault{"the master is " + l.name, func(tr *trial, master *process) ([]*process, func()) {
		l.begin(tr.cell, master)
		return []*process{master}, func() { l.end(tr.cell, master) }
	}}
}

// holdLargePackets stops each of the master's connections at its first large read. Heartbeats pass, and entries do not.
func holdLargePackets(tr *trial, master *process) ([]*process, func()) {
	held, release := context.WithCancel(tr.load.ctx)
	tr.net.readDelays.Store(master.host, readDelay(func(n int) {
		if n > 1500 {
			<-held.Done()
		}
	}))
	return []*process{master}, func() {
		tr.net.readDelays.Clear()
		release()
	}
}

// starve lets the master run for a tenth of the time, in slices that are shorter than the election timeout.
func starve(tr *trial, master *process) ([]*process, func()) {
	p := master.cmd.Process
	return []*process{master}, tr.inBackground(1, func(context.Context) {
		_ = p.Signal(syscall.SIGSTOP) // if it has gone, the cell will not settle
		time.Sleep(45 * time.Millisecond)
		_ = p.Signal(syscall.SIGCONT)
		time.Sleep(5 * time.Millisecond)
	})
}

// restartBareMajority kills the master and another, and then restarts the rest: some, and then all.
// No wait counts from the first restart until the last, since no majority need be up meanwhile.
func restartBareMajority(tr *trial, master *process) ([]*process, func()) {
	rest := tr.except(master)
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	dead, rest := []*process{master, rest[0]}, rest[1:]
	kill(dead...)
	time.Sleep(rand.N(300 * time.Millisecond))
	began := tr.load.now()
	for _, some := range [][]*process{rest[:1+rand.N(2)], rest} {
		time.Sleep(rand.N(700 * time.Millisecond))
		kill(some...)
		start(some...)
	}
	tr.probes.excuseAll(span{began, tr.load.now()})
	return dead, func() { start(dead...) }
}

// inBackground repeats some work on n goroutines, until stop is called or the test ends.
func (tr *trial) inBackground(n int, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(tr.load.ctx)
	var running sync.WaitGroup
	for range n {
		running.Go(func() {
			for ctx.Err() == nil {
				work(ctx)
			}
		})
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	tr.t.Cleanup(stop)
	return stop
}
