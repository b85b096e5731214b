package bastion_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/tallowmere/bastion"
)

func Example() {
	ctx := context.Background()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	// Wait to be the primary, then say where to find us. If the lock has moved
	// on by the time that the write arrives, the cell refuses it.
	lock, err := c.Acquire(ctx, "/storage/primary", bastion.CreateIfAbsent())
	if err != nil {
		log.Fatal(err)
	}
	if _, err := c.Write(ctx, "/storage/primary", []byte("10.0.0.7:9000"), bastion.IfHeld(lock.Sequencer())); err != nil {
		log.Fatal(err)
	}

	// Anyone can ask as often as they like: it is cached, and never stale.
	primary, err := c.Read(ctx, "/storage/primary")
	fmt.Println(primary.Data, err)
	// Output: 10.0.0.7:9000 <nil>
}

func ExampleClient_Check() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	lock, err := c.Acquire(ctx, "/jobs/compact", bastion.CreateIfAbsent())
	if err != nil {
		log.Fatal(err)
	}
	header := lock.Sequencer().String() // the holder sends this with each request

	// The server that receives it:
	admit := func(header string) error {
		sequencer, err := bastion.ParseSequencer(header)
		if err != nil {
			return err
		}
		return c.Check(ctx, sequencer)
	}
	fmt.Println(admit(header) == nil)
	fmt.Println(lock.Release(ctx), errors.Is(admit(header), bastion.ErrStale))
	// Output:
	// true
	// <nil> true
}

func ExampleLock_Context() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	lock, err := c.Acquire(ctx, "/jobs/backup", bastion.CreateIfAbsent())
	if err != nil {
		log.Fatal(err)
	}
	defer lock.Release(ctx)
	held, cancel := lock.Context(ctx) // ends as soon as the lock is in doubt
	defer cancel()
	fmt.Println(backUp(held, lock.Sequencer()))
	// Output: <nil>
}

func backUp(ctx context.Context, _ bastion.Sequencer) error { return context.Cause(ctx) }

func ExampleClient_Commit() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	generation, err := c.Write(ctx, "/queue/todo/7", []byte("reindex"), bastion.Parents())
	if err != nil {
		log.Fatal(err)
	}

	// Move the job, unless somebody has changed it since.
	move := []bastion.Op{
		bastion.OpDelete("/queue/todo/7", bastion.IfGeneration(generation)),
		bastion.OpWrite("/queue/doing/7", []byte("reindex"), bastion.Parents()),
	}
	_, first := c.Commit(ctx, move...)
	_, second := c.Commit(ctx, move...)
	fmt.Println(first, errors.Is(second, bastion.ErrConflict))
	// Output: <nil> true
}

func ExampleClient_Watch() {
	ctx, c, worker := context.Background(), connect(), connect()
	defer c.Close()
	w, err := c.Watch(ctx, "/workers/w1")
	if err != nil {
		log.Fatal(err)
	}
	defer w.Close()
	fmt.Println((<-w.Events()).Exists)

	if _, err := worker.Create(ctx, "/workers/w1", []byte("10.0.0.8"), bastion.Ephemeral(), bastion.Parents()); err != nil {
		log.Fatal(err)
	}
	fmt.Println((<-w.Events()).File.Data)

	worker.Close() // or crashes, and its lease runs out
	fmt.Println((<-w.Events()).Exists)
	// Output:
	// false
	// 10.0.0.8
	// false
}

func ExampleClient_Lease() {
	c := connect()
	defer c.Close()
	for {
		state, _, changed := c.Lease()
		if state == bastion.Expired || state == bastion.Closed {
			fmt.Println("stop for good:", state)
			break
		}
		if state == bastion.Jeopardy {
			fmt.Println("pause whatever our locks protect")
		}
		go c.Close() // here, so that the example ends
		<-changed
	}
	// Output: stop for good: closed
}

func connect() *bastion.Client {
	c, err := bastion.Dial(context.Background(), os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	return c
}

func ExampleLoadCredentials() {
	creds, err := bastion.LoadCredentials("/etc/scheduler/certs") // from 'bastion certs issue scheduler'
	if err != nil {
		log.Fatal(err)
	}
	c, err := bastion.Dial(context.Background(), "10.0.0.1:7400,10.0.0.2:7400", bastion.WithCredentials(creds))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
}
