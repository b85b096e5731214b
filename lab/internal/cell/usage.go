package cell

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"
)

// Usage returns the CPU time that the servers have used so far, dead ones
// included, and the bytes that are now resident, as the kernel counts them.
func (c *Cell) Usage() (cpu time.Duration, resident int64) { return usage(c.Servers()) }

// ReplicasUsage is Usage without the proxies.
func (c *Cell) ReplicasUsage() (cpu time.Duration, resident int64) { return usage(c.Replicas) }

func usage(servers []*Server) (cpu time.Duration, resident int64) {
	for _, s := range servers {
		used, held := s.Usage()
		cpu, resident = cpu+used, resident+held
	}
	return cpu, resident
}

// Usage is Cell.Usage for one server.
func (s *Server) Usage() (cpu time.Duration, resident int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.process == nil {
		return s.spent, 0
	}
	used, resident := ProcessUsage(s.process.Pid)
	return s.spent + used, resident
}

// PeakResident adds up the most bytes that each server has ever had resident, in any of its processes.
func (c *Cell) PeakResident() (sum int64) {
	for _, s := range c.Servers() {
		s.mu.Lock()
		sum += s.peakResident
		if s.process != nil {
			sum += max(processPeak(s.process.Pid)-s.peakResident, 0)
		}
		s.mu.Unlock()
	}
	return sum
}

// processPeak returns zero for a process that has exited.
func processPeak(pid int) (resident int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, line, _ := bytes.Cut(status, []byte("VmHWM:"))
	var kib int64
	_, _ = fmt.Sscan(string(line), &kib)
	return kib << 10
}

// Pid returns the id of the server's process, or 0 while it has none.
func (s *Server) Pid() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.process == nil {
		return 0
	}
	return s.process.Pid
}

// ProcessUsage is Cell.Usage for any process. It returns zeros for one that has exited.
func ProcessUsage(pid int) (cpu time.Duration, resident int64) {
	const (
		tick              = 10 * time.Millisecond // USER_HZ, which is fixed
		utime, stime, rss = 14, 15, 24            // as proc_pid_stat(5) numbers them
		afterCommand      = 3                     // the command may hold spaces
	)
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, 0
	}
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	field := func(number int) int64 {
		n, _ := strconv.ParseInt(string(fields[number-afterCommand]), 10, 64) // the kernel writes numbers
		return n
	}
	return time.Duration(field(utime)+field(stime)) * tick, field(rss) * int64(os.Getpagesize())
}
