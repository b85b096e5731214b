package cell

// A Signal is what is done to a hosted proxy, in place of what would be done to its process.
type Signal string

// The signals.
const (
	Kill    Signal = "kill"
	Restart Signal = "restart"
	Pause   Signal = "pause"
	Resume  Signal = "resume"
)

// HostIn says how to signal a proxy that another process is running, under Config.HostedProxies. It must come before any fault.
func (s *Server) HostIn(signal func(Signal)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.host = signal
}

func (s *Server) signalHost(signal Signal) {
	if s.host != nil {
		s.host(signal)
	}
}
