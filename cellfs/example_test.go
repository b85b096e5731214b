package cellfs_test

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"os"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/cellfs"
)

func Example() {
	ctx := context.Background()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Write(ctx, "/site/templates/home.html", nil, bastion.Parents()); err != nil {
		log.Fatal(err)
	}

	site := cellfs.New(ctx, c, "/site")
	fmt.Println(fs.Glob(site, "*/*.html"))
	// Output: [templates/home.html] <nil>
}
