package zookeeper

// A client that reconnects sets its watches again, saying how far it has heard,
// and the server fires those whose nodes have changed since. Every answer moves
// that mark. So the watches must go first, as they do in the Java client.
//
// The Go library sends them behind whatever calls were waiting. If one of those
// is answered before it reads the mark, or before a connection that then breaks
// has set the watches, a change made while it was away is never told.

import (
	"context"
	"encoding/binary"
	"net"
)

const (
	// anchor is never created. Each session watches it, so that the library
	// always has a watch to set again, and a watchesFirst never waits in vain.
	anchor = "/anchor"

	// A request begins with its length, its number and its opcode.
	opcodeAt     = 8
	opSetWatches = 101
)

// dropAnchor is a session's first call.
func (s *session) dropAnchor(ctx context.Context) error {
	_, err := ask(ctx, s, func() (bool, error) {
		exists, _, _, err := s.conn.ExistsW(anchor)
		return exists, err
	})
	s.anchored.Store(err == nil)
	return err
}

// connect gives the library its next connection.
func (s *session) connect() (net.Conn, error) {
	conn, err := s.connection.Dial(s.Context())
	if err != nil || !s.anchored.Load() {
		return conn, err
	}
	return &watchesFirst{Conn: conn}, nil
}

// A watchesFirst holds back all that follows the greeting until the watches have
// been sent. The library writes one whole request at a time.
type watchesFirst struct {
	net.Conn
	greeted, rewatched bool
	held               []byte // bounded by the calls that are waiting
}

func (c *watchesFirst) Write(request []byte) (int, error) {
	if !c.greeted || c.rewatched {
		c.greeted = true
		return c.Conn.Write(request)
	}
	if binary.BigEndian.Uint32(request[opcodeAt:]) != opSetWatches {
		c.held = append(c.held, request...)
		return len(request), nil
	}
	n, err := c.Conn.Write(request)
	if err == nil && len(c.held) > 0 {
		_, err = c.Conn.Write(c.held)
	}
	c.rewatched, c.held = true, nil
	return n, err
}
