package resolver_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/resolver"
)

func Example() {
	c, err := bastion.Dial(context.Background(), os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	credentials := grpc.WithTransportCredentials(insecure.NewCredentials())

	conn, err := grpc.NewClient("bastion-leader:///storage/primary", resolver.With(c), credentials)
	if err != nil {
		log.Fatal(err)
	}
	defer conn.Close()
	fmt.Println(conn.CanonicalTarget())
	// Output: bastion-leader:///storage/primary
}
