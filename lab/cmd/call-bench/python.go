package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/testbed"
)

//go:embed calls.py
var script string

// inPython has calls.py make one measurement. Its callers share one process and one session.
func inPython(client string) func(context.Context, *testbed.Servers, kind, int) (float64, error) {
	return func(ctx context.Context, s *testbed.Servers, k kind, callers int) (float64, error) {
		python := program{ctx, []string{"env", "PYTHONPATH=clients/python", "python3", "-"}}
		out, err := python.run(script, client, addresses(s), k.name, fmt.Sprint(callers), fmt.Sprint(duration.Seconds()), newPath())
		if err != nil {
			return 0, err
		}
		if out == "" {
			return 0, errors.ErrUnsupported
		}
		return strconv.ParseFloat(strings.TrimSpace(out), 64)
	}
}
