package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion"
)

func TestWatch(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	file := c.bastion("watch", "/d/f")
	children := c.bastion("watch", "--children", "--json", "/d")
	root := c.bastion("watch", "/")
	file.stdout.await(t, "/d/f absent\n")
	children.stdout.await(t, `{"path":"/d","exists":false,"generation":0}`)
	root.stdout.await(t, "children []\n")

	written := query[metadata](c, "put", "/d/f", "two\nlines")
	line := fmt.Sprintf(`/d/f generation %d "two\nlines"`, written.Generation)
	file.stdout.await(t, line)
	children.stdout.await(t, `"children":["f"]`)
	root.stdout.await(t, `children ["d"]`)

	c.bastion("rm", "/d/f").wantExit(0)
	file.stdout.await(t, line+"\n/d/f absent\n")
	children.stdout.await(t, `"children":[]`)

	for _, p := range []*process{file, children, root} {
		p.signal(syscall.SIGINT)
		p.wantExit(0)
	}
	if n := query[cellStatus](c, "status").Sessions; n != 0 {
		t.Errorf("%d sessions were left open", n)
	}
}

func TestListingSpansPages(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	client, err := bastion.Dial(t.Context(), c.Cell)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var want strings.Builder
	for batch := range 50 {
		var ops []bastion.Op
		for i := range 100 {
			name := fmt.Sprintf("%0200d", batch*100+i)
			ops = append(ops, bastion.OpWrite("/big/"+name, nil, bastion.Parents()))
			fmt.Fprintln(&want, name)
		}
		if _, err := client.Commit(t.Context(), ops...); err != nil {
			t.Fatal(err)
		}
	}
	if got := c.bastion("ls", "/big").wantExit(0); got != want.String() {
		t.Errorf("ls printed %d lines, not the 5000 names in order", strings.Count(got, "\n"))
	}
}
