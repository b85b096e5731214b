package cell

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallowmere/bastion/internal/server/storage"
)

// A Server is one replica or proxy, through all its restarts. It is safe for
// concurrent use. Faults nest: one done twice must be undone twice.
type Server struct {
	Node
	argv       []string
	slowable   bool
	ownGroup   bool
	ownAddress bool
	shaper     *shaper // nil without Config.SlowLinks
	cores      Cores
	priority   Priority
	syncDelay  atomic.Int64
	failed     chan<- error

	mu                        sync.Mutex
	process                   *process     // nil while it is killed, or if it is hosted
	host                      func(Signal) // nil unless it is hosted
	kills, pauses, isolations int
	spent                     time.Duration // CPU time of the processes that are gone
	peakResident              int64         // the most bytes of any of them
	resumed                   time.Time
}

type process struct {
	*os.Process
	killed atomic.Bool
	gone   chan struct{}
	state  *os.ProcessState // once it is gone
}

func (s *Server) logFile() string { return s.Data + ".log" }

func (s *Server) start() error {
	log, err := os.OpenFile(s.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd, p := Command(s.argv), &process{gone: make(chan struct{})}
	cmd.Stdout, cmd.Stderr = log, log
	// Servers are killed, so the exit status by which the race detector tells of a race would never be seen.
	cmd.Env = append(cmd.Env, "GORACE="+os.Getenv("GORACE")+" halt_on_error=1")
	if s.ownGroup {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(os.Geteuid()), Gid: groupOf(s.Addr.Addr()), NoSetGroups: true}
	}
	exited, err := Spawn(cmd, func() error {
		return errors.Join(s.cores.Confine(), s.priority.Take(), s.interceptor().install(p.gone))
	})
	if err != nil {
		close(p.gone)
		return fmt.Errorf("start %s: %w", s.Name, err)
	}
	p.Process, s.process = cmd.Process, p
	go func() {
		<-exited
		if p.state = cmd.ProcessState; !p.killed.Load() {
			s.reportExit(p.state)
		}
		close(p.gone)
	}()
	if s.pauses > 0 {
		s.signal(syscall.SIGSTOP)
	}
	return nil
}

func (s *Server) interceptor() interceptor {
	in := interceptor{fail: s.fail}
	if s.slowable {
		in.syncDelay = &s.syncDelay
	}
	if s.ownAddress {
		in.source = s.Addr.Addr()
	}
	return in
}

func (s *Server) fail(err error) {
	select {
	case s.failed <- err:
	default:
	}
}

func (s *Server) reportExit(state *os.ProcessState) {
	const excerpt = 4 << 10
	log, _ := os.ReadFile(s.logFile()) // without it there is only less to say
	from := max(0, len(log)-excerpt)
	for _, crash := range []string{"\npanic: ", "\nfatal error: ", "\nWARNING: DATA RACE"} {
		if i := bytes.LastIndex(log, []byte(crash)); i >= 0 {
			from = i
		}
	}
	s.fail(fmt.Errorf("%s ended by itself (%v); its log says:\n%s", s.Name, state, log[from:min(from+excerpt, len(log))]))
}

func (s *Server) signal(sig syscall.Signal) {
	if s.process != nil {
		_ = s.process.Signal(sig) // it fails only if the process has exited, which is reported
	}
}

// Kill kills the process with SIGKILL, and waits until it is gone.
func (s *Server) Kill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kills++
	s.signalHost(Kill)
	if p := s.process; p != nil {
		s.peakResident = max(s.peakResident, processPeak(p.Pid))
		p.killed.Store(true)
		s.signal(syscall.SIGKILL)
		<-p.gone
		s.spent += p.state.UserTime() + p.state.SystemTime()
		s.process = nil
	}
}

// Wipe kills the process and empties its disk. Restart undoes the killing.
func (s *Server) Wipe() error {
	s.Kill()
	return os.RemoveAll(s.Data)
}

// ForgetWitness makes the killing of a Bastion replica count as a crash of its machine, though no unsynced write is lost.
func (s *Server) ForgetWitness() error {
	path, err := storage.WitnessPath(storage.DefaultWitnessDir(), s.Data)
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}

// Restart undoes Kill, by running the same command again.
func (s *Server) Restart() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kills--; s.kills > 0 {
		return nil
	}
	if s.host == nil {
		return s.start()
	}
	s.host(Restart)
	if s.pauses > 0 {
		s.host(Pause)
	}
	return nil
}

// Pause stops the process with SIGSTOP.
func (s *Server) Pause() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pauses++
	s.signalHost(Pause)
	s.signal(syscall.SIGSTOP)
}

// Resume undoes Pause.
func (s *Server) Resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pauses--; s.pauses == 0 {
		s.resumed = time.Now()
		s.signalHost(Resume)
		s.signal(syscall.SIGCONT)
	}
}

// Resumed returns when its last pause ended, or zero.
func (s *Server) Resumed() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.resumed
}

// Isolate silently drops every packet to or from the server. It works only
// under RerunInOwnNetwork.
func (s *Server) Isolate() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isolations++; s.isolations > 1 {
		return nil
	}
	if err := dropPackets(s.Addr.Addr()); err != nil || !s.ownGroup {
		return err
	}
	return dropGroupsPackets(s.Addr.Addr())
}

// Rejoin undoes Isolate.
func (s *Server) Rejoin() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isolations--; s.isolations > 0 {
		return nil
	}
	return passPackets(s.Addr.Addr())
}

// SlowDisk makes each of a replica's syncs take longer by d. A negative d undoes it.
func (s *Server) SlowDisk(d time.Duration) {
	if !s.slowable {
		panic("cell: SlowDisk needs a replica, and Config.SlowDisks")
	}
	s.syncDelay.Add(int64(d))
}

// Impair spoils all that a replica sends, except to itself and to the lab, until
// heal is called. Impairments may overlap, but are made and healed one at a time.
func (s *Server) Impair(by Impairment) (heal func() error, err error) {
	if s.shaper == nil {
		panic("cell: Impair needs a replica, and Config.SlowLinks")
	}
	return s.shaper.impair(by)
}

// starvePeriod is the time in which a starved server is stopped once.
const starvePeriod = 40 * time.Millisecond

// Starve stops the server for a share of every 40 ms, until end is called.
func (s *Server) Starve(share float64) (end func()) {
	stop := make(chan struct{})
	var starving sync.WaitGroup
	starving.Go(func() {
		periods := time.NewTicker(starvePeriod)
		defer periods.Stop()
		for !isClosed(stop) {
			s.Pause()
			time.Sleep(time.Duration(share * float64(starvePeriod)))
			s.Resume()
			select {
			case <-periods.C:
			case <-stop:
			}
		}
	})
	return func() {
		close(stop)
		starving.Wait()
	}
}

// Up reports whether the server is neither killed, paused nor cut off.
func (s *Server) Up() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.kills+s.pauses+s.isolations == 0
}
