package group_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/group"
)

func Example() {
	ctx := context.Background()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	member, err := group.Register(ctx, c, "/services/index", "10.0.0.7:9000")
	if err != nil {
		log.Fatal(err)
	}
	defer member.Leave(ctx)

	for addresses, err := range group.Follow(ctx, c, "/services/index") {
		fmt.Println(addresses, err)
		break
	}
	// Output: [10.0.0.7:9000] <nil>
}

func ExampleChanges() {
	ctx := context.Background()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	member, err := group.Join(ctx, c, "/services/index", "10.0.0.7:9000")
	if err != nil {
		log.Fatal(err)
	}
	for change, err := range group.Changes(ctx, c, "/services/index") {
		fmt.Println(change.Joined, change.Left, err)
		if len(change.Left) > 0 || member.Leave(ctx) != nil {
			break
		}
	}
	// Output:
	// [10.0.0.7:9000] [] <nil>
	// [] [10.0.0.7:9000] <nil>
}
