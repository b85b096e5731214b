package config_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/config"
)

func Example() {
	ctx := context.Background()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Write(ctx, "/config/limits", []byte(`{"MaxUploads": 8}`), bastion.Parents()); err != nil {
		log.Fatal(err)
	}

	type Limits struct{ MaxUploads int }
	limits := config.New(c, "/config/limits", config.JSON[Limits])

	now, err := limits.Get(ctx) // at each use: it is a cache hit
	fmt.Println(now.MaxUploads, err)
	// Output: 8 <nil>
}
