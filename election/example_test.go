package election_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
)

func Example() {
	ctx, stop := context.WithCancel(context.Background())
	serve := func(s bastion.Sequencer) { fmt.Println("serving under", s.Path); stop() }
	pause := func() { fmt.Println("pausing") }

	if err := lead(ctx, serve, pause); err != nil {
		log.Fatal(err)
	}
	// Output: serving under /storage/primary
}

func lead(ctx context.Context, serve func(bastion.Sequencer), pause func()) error {
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		return err
	}
	defer c.Close() // which resigns

	term, err := election.Campaign(ctx, c, "/storage/primary") // waits its turn
	if err != nil {
		return err
	}
	if err := term.Publish(ctx, "10.0.0.7:9000"); err != nil {
		return err
	}
	for state := range term.States(ctx) { // a failover of the cell changes nothing here
		if state == election.Leading {
			serve(term.Sequencer()) // send it with each command, so that servers can refuse a late one
		} else {
			pause() // in jeopardy, which may pass; or lost, which ends the loop
		}
	}
	return nil
}

func ExampleObserve() {
	ctx := context.Background()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	for leader, err := range election.Observe(ctx, c, "/index/primary") {
		if err != nil {
			fmt.Println("nobody to ask:", err) // no leader, or we are in jeopardy; either may pass
			go elect(ctx, c)
			continue
		}
		fmt.Println("ask", leader.Address)
		break
	}
	// Output:
	// nobody to ask: no leader
	// ask 10.0.0.8:9000
}

func elect(ctx context.Context, c *bastion.Client) {
	if term, err := election.Campaign(ctx, c, "/index/primary"); err == nil {
		_ = term.Publish(ctx, "10.0.0.8:9000")
	}
}
