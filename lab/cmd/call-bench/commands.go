package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/bastion/lab/internal/testbed"
)

// A program is started anew for each call.
type program struct {
	ctx  context.Context
	argv []string
}

func (p program) run(stdin string, args ...string) (string, error) {
	var stdout, stderr strings.Builder
	cmd := exec.CommandContext(p.ctx, p.argv[0], slices.Concat(p.argv[1:], args)...)
	cmd.Stdin = strings.NewReader(stdin)
	cmd.Stdout = &stdout
	cmd.Stderr = &stderr
	if err := cmd.Run(); err != nil {
		return "", fmt.Errorf("%s: %w: %s", p.argv[0], err, &stderr)
	}
	return stdout.String(), nil
}

// withLock can check only that the job ran, and calls held if it did.
func (p program) withLock(path string, held func()) error {
	out, err := p.run("", "lock", path, "--", "echo", "ran")
	if out == "ran\n" {
		afterJob.Lock()
		defer afterJob.Unlock()
		held()
	}
	return err
}

var afterJob sync.Mutex

type bastionCommand struct{ program }

func dialCLI(ctx context.Context, s *testbed.Servers, _ int) (any, error) {
	return bastionCommand{program{ctx, []string{filepath.Join(*bin, "bastion"), "--cell", addresses(s)}}}, nil
}

func (c bastionCommand) read(path string) (string, error) { return c.run("", "get", path) }

func (p program) write(path, value string) error {
	_, err := p.run(value, "put", path)
	return err
}

func (c bastionCommand) list(dir string) ([]string, error) {
	out, err := c.run("", "ls", dir)
	return strings.Fields(out), err
}

func (c bastionCommand) tree(dir string) ([]string, error) {
	return smallValuesIn(c.run("", "export", dir))
}

func smallValuesIn(out string, err error) ([]string, error) {
	return slices.Repeat([]string{small}, strings.Count(out, small)), err
}

func (c bastionCommand) importer(dir string) (func(string) (int, error), error) {
	export, err := c.run("", "export", dir)
	return func(to string) (int, error) {
		var result struct{ Written int }
		out, err := c.run(export, "import", "--json", to)
		err = errors.Join(err, json.Unmarshal([]byte(out), &result))
		return result.Written - 1, err // one is the directory
	}, err
}

type etcdctl struct{ program }

func dialEtcdctl(ctx context.Context, s *testbed.Servers, _ int) (any, error) {
	return etcdctl{program{ctx, []string{"etcdctl", "--endpoints", addresses(s)}}}, nil
}

func (c etcdctl) read(key string) (string, error) {
	out, err := c.run("", "get", "--print-value-only", key)
	return strings.TrimSuffix(out, "\n"), err
}

func (c etcdctl) list(dir string) ([]string, error) {
	out, err := c.run("", "get", "--prefix", "--keys-only", dir+"/")
	return strings.Fields(strings.ReplaceAll(out, dir+"/", "")), err
}

func (c etcdctl) tree(dir string) ([]string, error) {
	return smallValuesIn(c.run("", "get", "--prefix", dir+"/"))
}
