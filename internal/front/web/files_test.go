package web

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// A site is the HTTP address of a cell of one replica. A test can act between the server's requests to the cell.
type site struct {
	*replica.Replica
	t      *testing.T
	ctx    context.Context
	url    string
	gate   *wire.Gate
	direct *bastion.Client
	before atomic.Pointer[func(*pb.Request)] // is called before each of those requests is sent
}

func (s *site) Gate() *wire.Gate { return s.gate }

func startSite(t *testing.T, clientMemory int) *site {
	t.Parallel()
	cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
	t.Cleanup(func() { cell.Close() })
	expect.That(cell.AwaitHealthy()).OK(t)
	ctx, cancel := context.WithTimeout(context.Background(), testcell.Timeout)
	ln := expect.That(wire.Listen("127.0.0.1:0")).OK(t)
	s := &site{Replica: cell.Replicas[0], t: t, ctx: ctx, url: "http://" + ln.Addr().String() + filesPrefix, gate: wire.NewGate()}
	s.gate.Clients.Memory = fair.NewEvictingPool(fair.Fixed(clientMemory))
	s.direct = expect.That(bastion.Dial(ctx, cell.Addrs())).OK(t)
	var serving sync.WaitGroup
	serving.Go(func() {
		Serve(ctx, ln, Config{Cell: s.Addr(), Dial: s.dial, Server: s, Timeout: testcell.Timeout, Logger: slog.New(slog.DiscardHandler)})
	})
	t.Cleanup(func() {
		s.direct.Close()
		cancel()
		serving.Wait()
	})
	return s
}

func (s *site) dial(ctx context.Context, addr string) (net.Conn, error) {
	nc, err := s.Dialer()(ctx, addr)
	return watchedConn{nc, s}, err
}

// A watchedConn shows its site the requests that are written to it.
type watchedConn struct {
	net.Conn
	site *site
}

func (c watchedConn) Write(frames []byte) (int, error) {
	for rest, before := frames, c.site.before.Load(); before != nil && len(rest) > 0; {
		end := 4 + int(binary.BigEndian.Uint32(rest))
		frame := &pb.ClientFrame{}
		_ = frame.UnmarshalVT(rest[4:end]) // a hello has no requests
		for _, request := range frame.Requests {
			(*before)(request)
		}
		rest = rest[end:]
	}
	return c.Conn.Write(frames)
}

// once has another client commit ops just before the first request of the server's that matches.
func (s *site) once(matches func(*pb.Request) bool, ops ...bastion.Op) {
	var done atomic.Bool
	s.before.Store(new(func(r *pb.Request) {
		if matches(r) && !done.Swap(true) {
			if _, err := s.direct.Commit(s.ctx, ops...); err != nil {
				s.t.Error(err)
			}
		}
	}))
}

func (s *site) do(method, path string) (status int, body []byte, err error) {
	r := expect.That(http.NewRequestWithContext(s.ctx, method, s.url+path, nil)).OK(s.t)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
	if err != nil {
		return 0, nil, err
	}
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, errors.Join(err, response.Body.Close())
}

// fill gives /d so many children with the longest names, of which a thousand make a page.
func (s *site) fill(children int) {
	var ops []bastion.Op
	for i := range children {
		ops = append(ops, bastion.OpWrite(fmt.Sprintf("/d/m%0254d", i), nil, bastion.Parents()))
	}
	for some := range slices.Chunk(ops, pb.MaxOps) {
		expect.That(s.direct.Commit(s.ctx, some...)).OK(s.t)
	}
}

func isLaterPage(r *pb.Request) bool { return r.Read.GetAfter() != "" }

func TestAListingIsOneMomentsView(t *testing.T) {
	s := startSite(t, 1<<30)
	s.fill(1100)
	move := []bastion.Op{bastion.OpDelete("/d/a-token"), bastion.OpWrite("/d/z-token", nil)}
	moveAndForget := append(slices.Clip(move), bastion.OpSetACL("/d", bastion.ACL{Read: "others"})) // so that the master gives no earlier version
	for _, ops := range [][]bastion.Op{move, moveAndForget} {
		expect.That(s.direct.Commit(s.ctx, bastion.OpWrite("/d/a-token", nil), bastion.OpWrite("/d/z-token", nil), bastion.OpDelete("/d/z-token"))).OK(t)
		s.once(isLaterPage, ops...)
		_, body, err := s.do(http.MethodGet, "/d")
		var dir Directory
		expect.Is(t, errors.Join(err, json.Unmarshal(body, &dir)), nil)
		expect.Equal(t, strings.Count(string(body), "-token"), 1)
		expect.Equal(t, len(dir.Entries), 1101)
	}
}

func TestAListingIsChargedAsItIsGathered(t *testing.T) {
	s := startSite(t, 1<<20)
	s.fill(8000)
	var pages atomic.Int32
	s.before.Store(new(func(r *pb.Request) {
		if isLaterPage(r) {
			pages.Add(1)
		}
	}))
	if _, _, err := s.do(http.MethodGet, "/d"); err == nil || pages.Load() > 4 {
		t.Errorf("with room for 1 MiB, it read %d further pages of 256 KiB, and the caller had the error %v", pages.Load(), err)
	}
}

func isChange(r *pb.Request) bool { return r.Change.GetTxn() != nil }

func TestAPutThatCreatesAFileSaysSo(t *testing.T) {
	for _, who := range []string{"an administrator", "one who may not read"} {
		t.Run(who, func(t *testing.T) {
			s := startSite(t, 1<<30)
			expect.That(s.direct.Commit(s.ctx, bastion.OpSetACL("/", bastion.ACL{Write: pb.Everyone}), bastion.OpWrite("/f", nil))).OK(t)
			c := expect.That(bastion.Dial(s.ctx, s.Addr(), bastion.WithDialer(s.dial), bastion.WithPlacement(bastion.Pinned),
				bastion.WithPrincipal("alice", who == "an administrator"))).OK(t)
			defer c.Close()
			s.once(isChange, bastion.OpDelete("/f"))
			for _, want := range []int{http.StatusCreated, http.StatusNoContent} {
				w := httptest.NewRecorder()
				expect.Is(t, put(s.ctx, c, w, request{path: "/f"}), nil)
				expect.Equal(t, w.Code, want)
			}
		})
	}
}

func TestAConditionThatNoWriteCanUndoDoesNotStarve(t *testing.T) {
	s := startSite(t, 1<<30)
	c := expect.That(bastion.Dial(s.ctx, s.Addr(), bastion.WithDialer(s.dial), bastion.WithPlacement(bastion.Pinned))).OK(t)
	defer c.Close()
	write := func() uint64 { return expect.That(s.direct.Write(s.ctx, "/f", nil)).OK(t) }
	old := fileTag(write())
	for _, serve := range []method{put, remove} {
		for _, p := range []preconditions{{match: []string{"*"}}, {noneMatch: []string{old, `W/"other"`}}} {
			write()
			var tries atomic.Int32
			s.before.Store(new(func(r *pb.Request) {
				if isChange(r) && tries.Add(1) < 10 {
					_, _ = s.direct.Write(s.ctx, "/f", nil)
				}
			}))
			expect.Is(t, serve(s.ctx, c, httptest.NewRecorder(), request{path: "/f", preconditions: p}), nil)
			expect.Equal(t, tries.Load(), 1)
		}
	}

	// The conditions that a change can undo are still tested at the moment of the write.
	next := preconditions{}
	for generation, i := write(), uint64(1); i < 100; i++ {
		next.noneMatch = append(next.noneMatch, fileTag(generation+i))
	}
	s.once(isChange, bastion.OpWrite("/f", nil))
	expect.Is(t, put(s.ctx, c, httptest.NewRecorder(), request{path: "/f", preconditions: next}), bastion.ErrConflict)
	s.once(isChange, bastion.OpDelete("/f"))
	expect.Is(t, put(s.ctx, c, httptest.NewRecorder(), request{path: "/f", preconditions: preconditions{match: []string{"*"}}}), bastion.ErrConflict)
}

func TestReadDirectoryStartsAgainIfTheMasterLosesItsVersion(t *testing.T) {
	s := startSite(t, 1<<30)
	s.fill(1100)
	c := expect.That(bastion.Dial(s.ctx, s.Addr(), bastion.WithDialer(s.dial), bastion.WithPlacement(bastion.Pinned))).OK(t)
	defer c.Close()
	s.once(isLaterPage, bastion.OpWrite("/d/a", nil), bastion.OpSetACL("/d", bastion.ACL{Read: "others"})) // as a new master would have lost it
	dir := expect.That(ReadDirectory(s.ctx, c, "/d", func() {})).OK(t)
	expect.Equal(t, len(dir.Entries), 1101)
}

// triesOnABusyFile returns how often a PUT is sent if another write comes before each of its first nine tries.
// Its If-None-Match is a number that is so far ahead of the file's generation.
func triesOnABusyFile(t *testing.T, ahead uint64) int32 {
	s := startSite(t, 1<<30)
	c := expect.That(bastion.Dial(s.ctx, s.Addr(), bastion.WithDialer(s.dial), bastion.WithPlacement(bastion.Pinned))).OK(t)
	defer c.Close()
	tag := fileTag(expect.That(s.direct.Write(s.ctx, "/f", nil)).OK(t) + ahead)
	var tries atomic.Int32
	s.before.Store(new(func(r *pb.Request) {
		if isChange(r) && tries.Add(1) < 10 {
			_, _ = s.direct.Write(s.ctx, "/f", nil)
		}
	}))
	expect.Is(t, put(s.ctx, c, httptest.NewRecorder(), request{path: "/f", preconditions: preconditions{noneMatch: []string{tag}}}), nil)
	return tries.Load()
}

// The first try is guarded by the generation: that of an idle file says nothing of how far the cell's revision has come.
func TestATagThatIsOutOfReachDoesNotStarve(t *testing.T) {
	expect.Equal(t, triesOnABusyFile(t, 99999999999999999), 2)
}

func TestKnownIssueTagThatAFileCouldSoonHaveStarves(t *testing.T) {
	tries := triesOnABusyFile(t, 1_000_000)
	knownbug.Expect(t, func() error {
		if tries > 2 {
			return fmt.Errorf("the request was sent %d times, until the other writes stopped", tries)
		}
		return nil
	})
}

// Until its second try is sent, this request sees just what the one above does. So that try cannot go without a guard on the generation.
func TestATagThatAFileReachesAfterALostTryStillGuards(t *testing.T) {
	s := startSite(t, 1<<30)
	c := expect.That(bastion.Dial(s.ctx, s.Addr(), bastion.WithDialer(s.dial), bastion.WithPlacement(bastion.Pinned))).OK(t)
	defer c.Close()
	tag := expect.That(s.direct.Write(s.ctx, "/f", nil)).OK(t) + 10
	var tries atomic.Int32
	s.before.Store(new(func(r *pb.Request) {
		if !isChange(r) {
			return
		}
		for try := tries.Add(1); try <= 2; {
			if generation, err := s.direct.Write(s.ctx, "/f", nil); err != nil || try == 1 || generation >= tag {
				return
			}
		}
	}))
	expect.Is(t, put(s.ctx, c, httptest.NewRecorder(), request{path: "/f", preconditions: preconditions{noneMatch: []string{fileTag(tag)}}}), bastion.ErrConflict)
}
