package wire

import "fmt"

// An Assembler puts together a frame that comes in fragments. That has the same limit
// as any other frame, and is charged to the same pool. It belongs to the connection's reader.
type Assembler struct {
	Conn  *Conn
	frame []byte
}

// Add takes the next fragment. After the last it returns the frame, and until then nil.
func (a *Assembler) Add(fragment []byte, last bool) (frame []byte, err error) {
	if limit := a.Conn.limits.Frame; len(a.frame)+len(fragment) > limit {
		return nil, fmt.Errorf("the fragments of a frame are over the limit of %d bytes", limit)
	}
	a.frame = append(a.frame, fragment...)
	if last {
		frame, a.frame = a.frame, nil
	}
	a.Conn.assembled.Store(int64(len(a.frame)))
	if last {
		a.Conn.frameEnded()
	}
	a.Conn.mu.Lock()
	defer a.Conn.mu.Unlock()
	a.Conn.meter.fragments = cap(a.frame)
	a.Conn.meter.update(a.Conn.queued)
	return frame, nil
}
