package security

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// floodVariable makes the test program the hostile tenant. That has a process of
// its own, or its garbage would slow the bystander more than the cell does.
const floodVariable = "BASTION_TEST_FLOOD"

// A flood is what each session of a hostile tenant does, over and over.
type flood struct {
	name     string
	sessions int
	writers  int // how many writes the bystander keeps in flight
	call     func(c *bastion.Client, path string, n int64)
}

func writing(size int) func(*bastion.Client, string, int64) {
	contents := make([]byte, size)
	must(rand.Read(contents))
	return func(c *bastion.Client, path string, _ int64) {
		must(c.Write(context.Background(), path, contents))
	}
}

var floods = []flood{
	{"one-writer", 1, 1, writing(100)}, // no flood: what any sharing of the log costs
	{"one-writer-beside-64", 1, 64, writing(100)},
	{"small-writes-beside-64", 2000, 64, writing(100)},
	{"small-writes", 2000, 1, writing(100)},
	{"large-writes", 200, 1, writing(bastion.MaxFileSize)},
	{"over-its-share", 600, 1, writing(bastion.MaxFileSize)},
	{"long-names", 2000, 1, func(c *bastion.Client, path string, n int64) {
		for range 3 { // a client that reads many names once each asks for no interest
			c.Read(context.Background(), fmt.Sprint(path, strings.Repeat("/"+strings.Repeat("x", 230), 4), n))
		}
	}},
	{"fetches", 2000, 1, func(c *bastion.Client, path string, _ int64) { c.Fetch(context.Background(), path) }},
}

// BenchmarkBystander reports how much of its throughput one principal keeps beside
// another's flood through the same proxy (P11). The bystander sends a write only when
// another is done, so every delay counts against it. Calm and flood alternate.
func BenchmarkBystander(b *testing.B) {
	for _, f := range floods {
		b.Run(f.name, func(b *testing.B) {
			proxy, path := servers[1], "/"+rand.Text()
			admin := holder("admin").client(b, servers[0])
			must(admin.Mkdir(b.Context(), path))
			must(admin.SetACL(b.Context(), path, bastion.ACL{Read: "*", Write: "*"}))
			bystander := newHolder("client", "bystander").client(b, proxy)
			toggle := f.spawn(b, proxy.Addr, ca.Dir(newHolder("client", "hostile").name), path)
			var calm, beside, calls int
			for b.Loop() {
				calm += f.writesInASecond(bystander, path+"/bystander")
				toggle()
				f.writesInASecond(bystander, path+"/bystander") // while the flood builds up
				beside += f.writesInASecond(bystander, path+"/bystander")
				calls += toggle()
			}
			b.ReportMetric(float64(calm)/float64(b.N), "calm-writes/s")
			b.ReportMetric(float64(beside)/float64(calm), "kept")
			b.ReportMetric(float64(calls)/float64(2*b.N), "hostile-calls/s")
		})
	}
}

func (f flood) writesInASecond(c *bastion.Client, path string) int {
	var done atomic.Int64
	var wg sync.WaitGroup
	for i := range f.writers {
		wg.Go(func() {
			for began := time.Now(); time.Since(began) < time.Second; done.Add(1) {
				must(c.Write(context.Background(), fmt.Sprint(path, i), []byte("x")))
			}
		})
	}
	wg.Wait()
	return int(done.Load())
}

// spawn starts the hostile tenant. Toggle starts its flood, or stops it and returns how many calls it completed.
func (f flood) spawn(b *testing.B, addr, certs, path string) (toggle func() int) {
	cmd := exec.Command(os.Args[0], addr, certs, path)
	cmd.Env, cmd.Stderr = append(os.Environ(), floodVariable+"="+f.name), os.Stderr
	in, out := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	check(cmd.Start())
	b.Cleanup(func() {
		in.Close()
		check(cmd.Wait())
	})
	answer := func() (calls int) {
		must(fmt.Fscanln(out, &calls))
		return calls
	}
	answer()
	return func() int {
		must(io.WriteString(in, "\n"))
		return answer()
	}
}

// beHostile is the other end of spawn. It ends when its input does.
func beHostile(name, addr, certs, path string) {
	f := floods[slices.IndexFunc(floods, func(f flood) bool { return f.name == name })]
	credentials := bastion.WithCredentials(must(bastion.LoadCredentials(certs)))
	clients := make([]*bastion.Client, f.sessions)
	for i := range clients {
		clients[i] = must(bastion.Dial(context.Background(), addr, bastion.WithPlacement(bastion.Pinned), credentials))
		defer clients[i].Close()
	}
	fmt.Println(0)
	var calls atomic.Int64
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		var stopped atomic.Bool
		var wg sync.WaitGroup
		before := calls.Load()
		for i, c := range clients {
			wg.Go(func() {
				for !stopped.Load() {
					f.call(c, fmt.Sprint(path, "/", i), calls.Add(1))
				}
			})
		}
		fmt.Println(0)
		in.Scan()
		stopped.Store(true)
		done := max(calls.Load()-before-int64(f.sessions), 0)
		wg.Wait()
		fmt.Println(done)
	}
}
