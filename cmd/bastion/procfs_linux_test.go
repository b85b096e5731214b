package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

type liveness string

const (
	running liveness = "running"
	stopped liveness = "stopped"
	dead    liveness = "dead"
)

func livenessOf(pid int) liveness {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	switch text := string(status); {
	case err != nil, strings.Contains(text, "State:\tX"):
		return dead
	case strings.Contains(text, "State:\tZ") && strings.Contains(text, "Threads:\t1\n"):
		return dead // the state is its first thread's, and its files stay open until the last has gone
	case strings.Contains(text, "State:\tT"):
		return stopped
	}
	return running
}

func awaitAll(t *testing.T, want liveness, pids ...int) {
	t.Helper()
	for _, pid := range pids {
		eventually(t, fmt.Sprintf("process %d is %s", pid, want), func() bool { return livenessOf(pid) == want })
	}
}

func parentOf(t *testing.T, pid int) int {
	t.Helper()
	return statusNumber(t, pid, "PPid")
}

func statusNumber(t *testing.T, pid int, field string) (n int) {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err == nil {
		_, rest, _ := strings.Cut(string(status), "\n"+field+":")
		_, err = fmt.Sscan(rest, &n)
	}
	if err != nil {
		t.Fatalf("reading %s of process %d: %v", field, pid, err)
	}
	return n
}

func childrenOf(pid int) (children []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for word := range strings.FieldsSeq(string(text)) {
			child, _ := strconv.Atoi(word)
			children = append(children, child)
		}
	}
	return children
}
