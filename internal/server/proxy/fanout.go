package proxy

import "runtime"

// startFanouts starts the goroutines that send the relay's fan-outs. Each takes a part only when it has written the
// last, so they go as fast as the sockets do. The relay's window keeps them from crowding out other traffic.
func (p *Proxy) startFanouts() {
	p.fanningOut = make(chan struct{}, 1)
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		p.running.Go(func() {
			for {
				select {
				case <-p.ctx.Done():
					return
				case <-p.fanningOut:
					part := p.stepUnwritten(func() { p.relay.FanOut(p.now) })
					part.Flush()
					runtime.Gosched() // or on one thread all else would wait for it to be preempted
				}
			}
		})
	}
}

// continueFanouts wakes one of them if there is more to send. It is called under p.mu.
func (p *Proxy) continueFanouts() {
	if !p.relay.FanningOut() {
		return
	}
	select {
	case p.fanningOut <- struct{}{}:
	default:
	}
}
