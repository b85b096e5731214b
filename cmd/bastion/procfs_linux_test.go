package main

import (
	"fmt"
	"os"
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
