//go:build channels

package system

import (
	"reflect"
	"sync"

	"github.com/tallowmere/bastion"
)

// watchersPerGoroutine bounds what an event costs. A goroutine for each
// Watcher would take more memory than all the rest of a session.
const watchersPerGoroutine = 32

// A followed is a Watcher, and who is told of its events.
type followed struct {
	events <-chan bastion.Event
	tell   func(File)
}

// A follower reads the Watchers of a client that has no Watcher.OnEvent.
type follower struct {
	mu       sync.Mutex
	watchers int           // so far
	toFollow chan followed // leads to the goroutine that has room for the next
}

func (f *follower) add(c *bastion.Client, w *bastion.Watcher, tell func(File)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.watchers%watchersPerGoroutine == 0 {
		f.toFollow = make(chan followed, 1)
		go follow(f.toFollow, c.Done())
	}
	f.watchers++
	select {
	case f.toFollow <- followed{w.Events(), tell}:
		return nil
	case <-c.Done():
		return c.Err()
	}
}

// follow passes on the events of all the Watchers that it is sent, until done.
func follow(more <-chan followed, done <-chan struct{}) {
	receive := func(channel any) reflect.SelectCase {
		return reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(channel)}
	}
	const isDone, isMore, firstWatcher = 0, 1, 2
	cases := []reflect.SelectCase{isDone: receive(done), isMore: receive(more)}
	var tells []func(File)
	for {
		switch i, value, open := reflect.Select(cases); {
		case i == isDone:
			return
		case i == isMore:
			f, _ := reflect.TypeAssert[followed](value)
			cases = append(cases, receive(f.events))
			tells = append(tells, f.tell)
		case open:
			e, _ := reflect.TypeAssert[bastion.Event](value)
			tells[i-firstWatcher](File{e.Version, e.File.Data})
		default:
			cases[i].Chan = reflect.Value{}
		}
	}
}
