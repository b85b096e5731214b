// Package zkimport copies the persistent nodes of a live ZooKeeper into a cell's mount.
package zkimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-zookeeper/zk"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// atOnce is how many nodes are being read at any time.
	atOnce = 64
	// systemTree is each ZooKeeper's own, and is not copied.
	systemTree     = "/zookeeper"
	sessionTimeout = 30 * time.Second
)

// ErrUnreachable means that no server of the ZooKeeper gave a session, or an answer, in time.
var ErrUnreachable = errors.New("no ZooKeeper answers")

// A Source is a subtree of a ZooKeeper. It is only ever read.
type Source struct {
	conn    *zk.Conn
	root    string
	timeout time.Duration // for each answer
}

// Connect takes a connect string, which may end with a path, and USER:PASSWORD for each digest to prove.
func Connect(connect string, digests []string, timeout time.Duration) (*Source, error) {
	servers, root, _ := strings.Cut(connect, "/")
	conn, err := firstSession(strings.Fields(strings.ReplaceAll(servers, ",", " ")), timeout)
	if err != nil {
		return nil, fmt.Errorf("%w at %s: %w", ErrUnreachable, servers, err)
	}
	s := &Source{conn, path.Join("/", root), timeout}
	for _, digest := range digests {
		if err == nil {
			err = s.ask(func() error { return conn.AddAuth("digest", []byte(digest)) })
		}
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return s, nil
}

// firstSession asks all the servers at once. Given them together, the library fails if any name does not resolve, and waits minutes for one that is frozen.
func firstSession(servers []string, timeout time.Duration) (*zk.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	sessions := make(chan *zk.Conn)
	failures := make(chan error, len(servers))
	for _, server := range servers {
		go func() { failures <- offerSession(ctx, server, sessions) }()
	}
	err := errors.New("it names no server")
	for range servers {
		select {
		case conn := <-sessions:
			return conn, nil
		case err = <-failures:
		}
	}
	return nil, err
}

// offerSession closes its connection unless that is taken before the context ends.
func offerSession(ctx context.Context, server string, sessions chan<- *zk.Conn) error {
	conn, events, err := zk.Connect([]string{server}, sessionTimeout, zk.WithLogger(log.New(io.Discard, "", 0)))
	if err != nil {
		return err
	}
	for {
		var ready chan<- *zk.Conn
		if conn.State() == zk.StateHasSession {
			ready = sessions
		}
		select {
		case ready <- conn:
			return nil
		case <-events:
		case <-ctx.Done():
			go conn.Close() // which waits a second for a server that does not answer
			return errors.New("none gave a session in time")
		}
	}
}

// ask bounds a call, which the library cannot. One that is late goes on until the Source is closed, so what it fills in must not be used.
func (s *Source) ask(call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		_, isBroken := errors.AsType[net.Error](err)
		if isBroken || slices.Contains([]error{zk.ErrConnectionClosed, zk.ErrNoServer, zk.ErrSessionExpired}, err) {
			return fmt.Errorf("%w: %w", ErrUnreachable, err)
		}
		return err
	case <-time.After(s.timeout):
		return fmt.Errorf("%w within %v", ErrUnreachable, s.timeout)
	}
}

// catchUp waits until the server has every write that its leader has acknowledged.
func (s *Source) catchUp() error {
	return s.ask(func() error {
		_, err := s.conn.Sync(s.root)
		return err
	})
}

// Close ends its session.
func (s *Source) Close() { s.conn.Close() }

// A Tree is what was read of a Source.
type Tree struct {
	nodes      []*node // parents first
	Ephemerals int     // that were left out
}

type node struct {
	path     string // from the Source's root
	data     []byte
	acl      []zk.ACL
	stat     *zk.Stat // nil if it has gone
	first    *zk.Stat // from before any of it was read
	children []string
}

// Read reads the whole subtree, and calls progress after each part. ZooKeeper cannot give it as of one moment: see Changed.
func (s *Source) Read(progress func(nodes int)) (*Tree, error) {
	if err := s.catchUp(); err != nil {
		return nil, err
	}
	tree := &Tree{}
	for left := []*node{{path: "/"}}; len(left) > 0; progress(len(tree.nodes)) {
		part := left[:min(len(left), atOnce*atOnce)]
		left = left[len(part):]
		if err := s.each(part, s.read); err != nil {
			return nil, err
		}
		for _, n := range part {
			switch {
			case n.stat == nil:
			case n.stat.EphemeralOwner != 0:
				tree.Ephemerals++
			default:
				tree.nodes = append(tree.nodes, n)
				left = append(left, s.takeChildren(n)...)
			}
		}
	}
	if len(tree.nodes) == 0 {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "the ZooKeeper has no persistent node at %s", s.root)
	}
	return tree, nil
}

// takeChildren puts the sequential ones last, in the order of their numbers.
func (s *Source) takeChildren(parent *node) (children []*node) {
	created := parent.created()
	slices.Sort(parent.children)
	slices.SortStableFunc(parent.children, func(a, b string) int { return cmp.Compare(pb.ZKSequence(a, created), pb.ZKSequence(b, created)) })
	for _, name := range parent.children {
		if path.Join(s.root, parent.path, name) != systemTree {
			children = append(children, &node{path: path.Join(parent.path, name)})
		}
	}
	parent.children = nil
	return children
}

func (s *Source) each(nodes []*node, visit func(at string, n *node) error) error {
	all, failed := errgroup.WithContext(context.Background())
	all.SetLimit(atOnce)
	for _, n := range nodes {
		if failed.Err() != nil {
			break
		}
		all.Go(func() error {
			at := path.Join(s.root, n.path)
			switch err := s.ask(func() error { return visit(at, n) }); {
			case errors.Is(err, zk.ErrNoAuth):
				return pb.Errorf(pb.Code_PERMISSION, "the ZooKeeper does not let us read %s; give --zookeeper-digests", at)
			case err != nil:
				return fmt.Errorf("reading the ZooKeeper's %s: %w", at, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// read asks for the Stat last, so that the counter of sequential names is past all the children that it has found.
func (s *Source) read(at string, n *node) (err error) {
	n.children, n.first, err = s.conn.Children(at)
	if err == nil {
		n.acl, _, err = s.conn.GetACL(at)
	}
	if err == nil {
		n.data, n.stat, err = s.conn.Get(at)
	}
	if errors.Is(err, zk.ErrNoNode) {
		n.stat = nil
		return nil
	}
	return err
}

// Changed counts the nodes that are no longer as they were read, or whose children are not. If there are none, the tree is of one moment.
func (s *Source) Changed(tree *Tree) (int, error) {
	if err := s.catchUp(); err != nil {
		return 0, err
	}
	var changed atomic.Int64
	err := s.each(tree.nodes, func(at string, n *node) error {
		exists, stat, err := s.conn.Exists(at)
		if !exists || err != nil || *stat != *n.first {
			changed.Add(1)
		}
		return err
	})
	return int(changed.Load()), err
}
