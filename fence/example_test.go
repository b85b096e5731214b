package fence_test

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/fence"
)

func Example() {
	ctx := context.Background()
	c, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	// The server:
	guard := fence.Checked("/storage/primary", c)
	server := httptest.NewServer(guard.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	defer server.Close()

	// The holder:
	lock, err := c.Acquire(ctx, "/storage/primary", bastion.CreateIfAbsent())
	if err != nil {
		log.Fatal(err)
	}
	for range 2 {
		request, _ := http.NewRequest(http.MethodPut, server.URL, nil)
		fence.Attach(request, lock.Sequencer())
		response, err := server.Client().Do(request)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(response.Status, response.Body.Close(), lock.Release(ctx))
	}
	// Output:
	// 200 OK <nil> <nil>
	// 412 Precondition Failed <nil> <nil>
}
