package witness

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// drift bounds how far two machines' rates differ. It is twice what NTP may
	// slew a clock by, and a Clock notices if it is too little.
	drift    = 0.001
	askEvery = 100 * time.Millisecond
)

// KeepTime tells whoever asks how long it has been running, until conn is closed.
func KeepTime(conn net.PacketConn) error {
	began, packet := time.Now(), make([]byte, 16)
	for {
		_, from, err := conn.ReadFrom(packet[:8])
		if err != nil {
			return err
		}
		binary.BigEndian.PutUint64(packet[8:], uint64(time.Since(began)))
		_, _ = conn.WriteTo(packet, from) // whoever misses it asks again
	}
}

// A reading is the timekeeper's time, taken between two of our own.
type reading struct{ asked, time, answered time.Duration }

func (r reading) earliest(now time.Duration) time.Duration {
	return r.time + scale(now-r.answered, 1-drift)
}

func (r reading) latest(now time.Duration) time.Duration {
	return r.time + scale(now-r.asked, 1+drift)
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// A Clock bounds the timekeeper's time from both sides. The bounds are a round
// trip apart, and part slowly while the timekeeper cannot be reached.
type Clock struct {
	conn  net.Conn
	began time.Time

	mu        sync.Mutex
	low, high reading // those that give the tightest bounds
	err       error
}

// DialClock returns once the timekeeper has answered. The Clock follows it until ctx ends.
func DialClock(ctx context.Context, addr string) (*Clock, error) {
	conn, err := net.Dial("udp", addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	c := &Clock{conn: conn, began: time.Now()}
	for c.low, err = c.ask(); err != nil; c.low, err = c.ask() {
		if !rest(ctx, askEvery) {
			return nil, fmt.Errorf("no timekeeper answers at %s: %w", addr, err)
		}
	}
	c.high = c.low
	go func() {
		for rest(ctx, askEvery) {
			if r, err := c.ask(); err == nil {
				c.tighten(r)
			}
		}
	}()
	return c, nil
}

func (c *Clock) ask() (reading, error) {
	packet := make([]byte, 16)
	asked := time.Since(c.began)
	binary.BigEndian.PutUint64(packet, uint64(asked))
	_, err := c.conn.Write(packet[:8])
	err = errors.Join(err, c.conn.SetReadDeadline(time.Now().Add(time.Second)))
	for err == nil {
		if _, err = c.conn.Read(packet); err == nil && binary.BigEndian.Uint64(packet) == uint64(asked) {
			return reading{asked, time.Duration(binary.BigEndian.Uint64(packet[8:])), time.Since(c.began)}, nil
		}
	}
	return reading{}, err
}

func (c *Clock) tighten(r reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := r.answered
	if r.earliest(now) > c.high.latest(now) || r.latest(now) < c.low.earliest(now) {
		c.err = fmt.Errorf("at %v this clock or the timekeeper's had jumped, so the record proves nothing", r.time)
	}
	if r.earliest(now) > c.low.earliest(now) {
		c.low = r
	}
	if r.latest(now) < c.high.latest(now) {
		c.high = r
	}
}

// now returns two times between which the timekeeper's lies.
func (c *Clock) now() (earliest, latest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Since(c.began)
	return c.low.earliest(now), c.high.latest(now)
}

// Until returns how long it is until the timekeeper shows the given time.
func (c *Clock) Until(when time.Duration) time.Duration {
	now, _ := c.now()
	return when - now
}

// contradiction says whether a reading has ever fallen outside the bounds.
func (c *Clock) contradiction() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// rest sleeps, and reports whether ctx is still alive.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
