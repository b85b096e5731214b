package main

import "testing"

func TestProgressIsOnlyForATerminal(t *testing.T) {
	t.Parallel()
	c := startConsole(t, `export TERM=xterm; cd `+t.TempDir()+`
		bastion backup quiet 2>log >/dev/null; echo "logged $(wc -c <log) bytes"
		bastion backup saved
		bastion member add r2=127.0.0.1:1 --timeout 2s`)
	c.screen.await(t, "logged 0 bytes")
	c.screen.await(t, "] receiving: 0 MiB")
	c.screen.await(t, eraseLine+"saved: cell ")
	c.screen.await(t, eraseLine+"[1s] r2 is unreachable, at entry 0 of ")
	c.screen.await(t, eraseLine+"bastion: ")
}
