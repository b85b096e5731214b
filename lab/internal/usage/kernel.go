package usage

import (
	"maps"
	"os"

	"github.com/prometheus/procfs"
)

const (
	mib            = 1 << 20
	ticksPerSecond = 100 // USER_HZ, which is fixed
)

// OfProcess returns a source for whichever process pid names at each sample, or none while it returns 0.
// Its counts go on through restarts.
func OfProcess(role, name string, pid func() int) *Source {
	p := &process{pid: pid, total: Counts{User: 0, Kernel: 0, RunQueue: 0, Written: 0}}
	return &Source{Role: role, Name: name, Read: p.read}
}

type process struct {
	pid   func() int
	total Counts
	last  map[reading]float64
}

// A reading is one counter of one process or thread.
type reading struct {
	id      int
	counter Counter
}

func (p *process) read() Counts {
	now := readProcess(p.pid())
	for r, n := range now {
		p.total[r.counter] += n - p.last[r]
	}
	if now != nil {
		p.last = now
	}
	return maps.Clone(p.total)
}

// readProcess returns nil if the process has gone.
func readProcess(pid int) map[reading]float64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	stat, statErr := proc.Stat()
	threads, threadsErr := procfs.AllThreads(pid)
	if statErr != nil || threadsErr != nil {
		return nil
	}
	now := map[reading]float64{
		{pid, User}:   float64(stat.UTime) / ticksPerSecond,
		{pid, Kernel}: float64(stat.STime) / ticksPerSecond,
	}
	if io, err := proc.IO(); err == nil {
		now[reading{pid, Written}] = float64(io.WriteBytes) / mib
	}
	for _, thread := range threads {
		if waits, err := thread.Schedstat(); err == nil {
			now[reading{thread.PID, RunQueue}] = float64(waits.WaitingNanoseconds) / 1e9
		}
	}
	return now
}

// OfMachine returns a source for this machine, and for the network namespace of this process.
func OfMachine(role, name string) *Source { return &Source{Role: role, Name: name, Read: readMachine} }

// readMachine leaves out what this kernel does not count.
func readMachine() Counts {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	stat, statErr := fs.Stat()
	self, selfErr := fs.Proc(os.Getpid())
	if statErr != nil || selfErr != nil {
		return nil
	}
	cpu := stat.CPUTotal
	counts := Counts{User: cpu.User + cpu.Nice, Kernel: cpu.System + cpu.IRQ + cpu.SoftIRQ, Stolen: cpu.Steal}
	if stalls, err := fs.PSIStatsForResource("io"); err == nil && stalls.Some != nil {
		counts[DiskStall] = float64(stalls.Some.Total) / 1e6
	}
	if ip, err := self.Netstat(); err == nil && ip.OutOctets != nil {
		counts[Sent] = *ip.OutOctets / mib
	}
	if tcp, err := self.Snmp(); err == nil && tcp.RetransSegs != nil {
		counts[Resent] = *tcp.RetransSegs
	}
	return counts
}
