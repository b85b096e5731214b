// Store is the guarded server of docs/tutorial.md. It holds one value, which only the leader may replace.
//
//	store HOST:PORT
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/fence"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: store HOST:PORT")
	}
	log.Fatal(run(os.Args[1]))
}

func run(address string) error {
	c, err := bastion.Dial(context.Background(), os.Getenv("BASTION_CELL"))
	if err != nil {
		return err
	}
	defer c.Close()

	var value atomic.Value
	value.Store("")
	get := func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, value.Load()) }
	put := func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 1024))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		value.Store(string(body))
	}

	guard := fence.Checked("/tutorial/primary", c)
	http.Handle("PUT /", guard.Handler(http.HandlerFunc(put)))
	http.HandleFunc("GET /", get)

	server := http.Server{Addr: address, ReadHeaderTimeout: 10 * time.Second}
	return server.ListenAndServe()
}
