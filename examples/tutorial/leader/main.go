// Leader is the candidate of docs/tutorial.md. While it leads, it writes its name to the store.
//
//	leader NAME STORE-URL
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/fence"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: leader NAME STORE-URL")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1], os.Args[2])
	stop()
	if err != nil && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func run(ctx context.Context, name, store string) error {
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"), bastion.WithLease(3*time.Second), bastion.WithGrace(5*time.Second))
	if err != nil {
		return err
	}
	defer c.Close()

	return election.Lead(ctx, c, "/tutorial/primary", name, func(ctx context.Context, s bastion.Sequencer) error {
		fmt.Println("leading with", s)
		for {
			if err := write(ctx, store, name, s); err != nil {
				log.Print("not written: ", err)
			}
			select {
			case <-ctx.Done(): // another may lead by now
				fmt.Println("stopped")
				return nil
			case <-time.After(200 * time.Millisecond):
			}
		}
	})
}

func write(ctx context.Context, store, value string, s bastion.Sequencer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, store, strings.NewReader(value))
	if err != nil {
		return err
	}
	fence.Attach(request, s)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}
