package watch_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/watch"
)

func Example() {
	ctx := context.Background()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Write(ctx, "/config/mode", []byte("fast"), bastion.Parents()); err != nil {
		log.Fatal(err)
	}

	for file, err := range watch.File(ctx, c, "/config/mode") {
		fmt.Println(file.Data, err)
		break
	}
	// Output: fast <nil>
}
