package election_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
)

func ExampleLead() {
	if err := lead(context.Background()); err != nil {
		log.Fatal(err)
	}
	// Output: serving under /storage/primary
}

func lead(ctx context.Context) error {
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		return err
	}
	defer c.Close()

	return election.Lead(ctx, c, "/storage/primary", "10.0.0.7:9000", func(ctx context.Context, s bastion.Sequencer) error {
		// We lead until ctx ends. Send s with each command, so that servers can refuse a late one.
		return serve(ctx, s)
	})
}

// serve stands for a server, which would run until ctx ends. By returning sooner it resigns.
func serve(_ context.Context, s bastion.Sequencer) error {
	fmt.Println("serving under", s.Path)
	return nil
}

func ExampleFollow() {
	ctx := context.Background()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	for leader, err := range election.Follow(ctx, c, "/index/primary") {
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
	_ = election.Lead(ctx, c, "/index/primary", "10.0.0.8:9000", func(ctx context.Context, _ bastion.Sequencer) error {
		<-ctx.Done()
		return nil
	})
}
