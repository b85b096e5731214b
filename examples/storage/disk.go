package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"github.com/tallowmere/bastion/fence"
)

const slotSize = 64

// A disk is a file of numbered slots. It does as it is told.
type disk struct{ file *os.File }

func slotsFile(dir string) string { return filepath.Join(dir, "slots") }

func runDisk(ctx context.Context, dir string, fencing bool) error {
	file, err := os.OpenFile(slotsFile(dir), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	routes := http.NewServeMux()
	routes.HandleFunc("GET /slots", disk{file}.count)
	routes.HandleFunc("PUT /slots/{n}", disk{file}.put)
	server := &http.Server{Handler: routes}

	if fencing { // this is all that it takes; the disk never talks to the cell
		guard, err := fence.Durable(primary, filepath.Join(dir, "fence"), nil)
		if err != nil {
			return err
		}
		defer guard.Close()
		server.Handler = guard.Handler(routes)
	}

	ln, err := listen()
	if err != nil {
		return err
	}
	go func() { _ = server.Serve(ln) }()
	<-ctx.Done()
	return drain(server)
}

func (d disk) count(w http.ResponseWriter, _ *http.Request) {
	info, err := d.file.Stat()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	fmt.Fprint(w, info.Size()/slotSize)
}

func (d disk) put(w http.ResponseWriter, r *http.Request) {
	n, badSlot := strconv.ParseUint(r.PathValue("n"), 10, 20)
	record, badRecord := io.ReadAll(http.MaxBytesReader(w, r.Body, slotSize))
	if err := errors.Join(badSlot, badRecord); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var slot [slotSize]byte
	copy(slot[:], record)
	_, err := d.file.WriteAt(slot[:], int64(n)*slotSize)
	if err := errors.Join(err, d.file.Sync()); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}
