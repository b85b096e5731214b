package grpcfence_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/fence"
	"github.com/tallowmere/bastion/grpcfence"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// A frozenWriter is the response to a peer that reads nothing until it wakes.
type frozenWriter struct {
	*httptest.ResponseRecorder
	wakes <-chan struct{}
}

func (w frozenWriter) Write(p []byte) (int, error) {
	<-w.wakes
	return w.ResponseRecorder.Write(p)
}

// serveOverHTTP runs one stream of the holder of sequencer 1 as net/http would.
func serveOverHTTP(guard *fence.Guard, w http.ResponseWriter, body io.Reader, handle func(grpc.ServerStream) error, options ...grpc.ServerOption) {
	serveEncoded(guard, w, "", body, handle, options...)
}

func serveEncoded(guard *fence.Guard, w http.ResponseWriter, encoding string, body io.Reader, handle func(grpc.ServerStream) error, options ...grpc.ServerOption) {
	server := grpc.NewServer(append(options,
		grpc.StreamInterceptor(grpcfence.Stream(guard, nil)),
		grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error { return handle(s) }),
	)...)
	defer server.Stop()
	ctx := context.WithValue(context.Background(), http.LocalAddrContextKey, &net.TCPAddr{})
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/store/Follow", body)
	r.ProtoMajor = 2
	r.Header.Set("Content-Type", "application/grpc")
	if encoding != "" {
		r.Header.Set("Grpc-Encoding", encoding)
	}
	r.Header.Set(grpcfence.Key, base64.StdEncoding.EncodeToString([]byte(bastion.Sequencer{Path: lock, Number: 1}.String())))
	server.ServeHTTP(w, r)
}

// overtakeFrozenPeer returns an error if a handler that waits for a frozen peer keeps the successor out.
func overtakeFrozenPeer(t *testing.T, handle func(grpc.ServerStream) error, options ...grpc.ServerOption) error {
	return overtakeFrozenPeerWith(t, "", handle, options...)
}

// overtakeFrozenPeerWith is overtakeFrozenPeer for a peer that names an encoding.
func overtakeFrozenPeerWith(t *testing.T, encoding string, handle func(grpc.ServerStream) error, options ...grpc.ServerOption) (err error) {
	synctest.Test(t, func(t *testing.T) {
		guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
		defer guard.Close()
		wakes, admitted := make(chan struct{}), make(chan error, 1)
		body, _ := io.Pipe()
		go serveEncoded(guard, frozenWriter{httptest.NewRecorder(), wakes}, encoding, body, handle, options...)
		synctest.Wait()
		go func() {
			admitted <- guard.Write(t.Context(), bastion.Sequencer{Path: lock, Number: 2}, func(context.Context) error { return nil })
		}()
		synctest.Wait()
		if len(admitted) == 0 {
			err = errors.New("the successor waits for a frozen peer")
		}
		close(wakes)
		expect.Is(t, <-admitted, nil)
	})
	return err
}

func TestFrozenPeerOfAnHTTPServerDoesNotKeepItsSuccessorOut(t *testing.T) {
	for name, second := range map[string]func(grpc.ServerStream, any) error{"send": grpc.ServerStream.SendMsg, "receive": grpc.ServerStream.RecvMsg} {
		t.Run(name, func(t *testing.T) {
			expect.Is(t, overtakeFrozenPeer(t, func(s grpc.ServerStream) error {
				m := &healthpb.HealthCheckRequest{}
				err := errors.Join(s.SendMsg(m), second(s, m))
				m.Service = "the handler's again" // for the race detector
				return err
			}), nil)
		})
	}
}

func TestMessagesPassThroughAnHTTPServer(t *testing.T) {
	t.Parallel()
	guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
	defer guard.Close()
	var sent []byte
	for _, service := range []string{"first", "", "third"} {
		m := expect.That(proto.Marshal(&healthpb.HealthCheckRequest{Service: service})).OK(t)
		sent = append(binary.BigEndian.AppendUint32(append(sent, 0), uint32(len(m))), m...)
	}
	w := httptest.NewRecorder()
	serveOverHTTP(guard, w, bytes.NewReader(sent), func(s grpc.ServerStream) (err error) {
		m := &healthpb.HealthCheckRequest{}
		for err == nil && s.RecvMsg(m) == nil {
			err = s.SendMsg(m)
		}
		return err
	})
	expect.Equal(t, w.Body.Bytes(), sent)
	expect.Equal(t, w.Header().Get("Grpc-Status"), "0")
}

// A textCodec is for messages that are not protocol buffers.
type textCodec struct{}

// A text is one of those. If into is set, the codec puts what it receives there.
type text struct {
	words []string
	into  *string
}

func (textCodec) Name() string { return "text" }
func (textCodec) Marshal(m any) ([]byte, error) {
	return []byte(strings.Join(m.(*text).words, " ")), nil
}

func (textCodec) Unmarshal(data []byte, m any) error {
	if into := m.(*text).into; into != nil {
		*into = string(data)
	} else {
		m.(*text).words = strings.Fields(string(data))
	}
	return nil
}

func TestFrozenPeerOfAnHTTPServerWithItsOwnCodecDoesNotKeepItsSuccessorOut(t *testing.T) {
	for name, second := range map[string]func(grpc.ServerStream, any) error{"send": grpc.ServerStream.SendMsg, "receive": grpc.ServerStream.RecvMsg} {
		t.Run(name, func(t *testing.T) {
			expect.Is(t, overtakeFrozenPeer(t, func(s grpc.ServerStream) error {
				m := &text{}
				err := errors.Join(s.SendMsg(m), second(s, m))
				m.words = []string{"the handler's again"} // for the race detector
				return err
			}, grpc.ForceServerCodec(textCodec{})), nil)
		})
	}
}

func TestFrozenPeerThatAsksForNoCompressionDoesNotKeepItsSuccessorOut(t *testing.T) {
	expect.Is(t, overtakeFrozenPeerWith(t, "identity", func(s grpc.ServerStream) error {
		return errors.Join(s.SendMsg(&text{}), s.SendMsg(&text{}))
	}, grpc.ForceServerCodec(textCodec{})), nil)
}

func TestMessagesOfItsOwnCodecPassThroughAnHTTPServer(t *testing.T) {
	t.Parallel()
	guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
	defer guard.Close()
	var sent []byte
	for _, m := range []string{"aside", "one two", "", "three"} {
		sent = append(binary.BigEndian.AppendUint32(append(sent, 0), uint32(len(m))), m...)
	}
	w := httptest.NewRecorder()
	serveOverHTTP(guard, w, bytes.NewReader(sent), func(s grpc.ServerStream) error {
		var aside string
		err := errors.Join(s.RecvMsg(&text{into: &aside}), s.SendMsg(&text{words: []string{aside}}))
		for m := (&text{}); err == nil && s.RecvMsg(m) == nil; {
			err = s.SendMsg(m)
		}
		return err
	}, grpc.ForceServerCodec(textCodec{}))
	expect.Equal(t, w.Body.Bytes(), sent)
	expect.Equal(t, w.Header().Get("Grpc-Status"), "0")
}

func TestKnownIssueFrozenPeerKeepsItsSuccessorOutWhileAMessageThatWasSetUpIsReceived(t *testing.T) {
	err := overtakeFrozenPeer(t, func(s grpc.ServerStream) error {
		return errors.Join(s.SendMsg(&text{}), s.RecvMsg(&text{into: new(string)}))
	}, grpc.ForceServerCodec(textCodec{}))
	knownbug.Expect(t, func() error { return err })
}

// A countCodec counts the messages that it receives, in a map that it makes if need be.
type countCodec struct{ textCodec }

type counts struct{ of map[string]int }

func (countCodec) Unmarshal(data []byte, m any) error {
	c := m.(*counts)
	if c.of == nil {
		c.of = map[string]int{}
	}
	c.of[string(data)]++
	return nil
}

// A message is the handler's once it has been received, and another goroutine may be changing it.
func TestReceivingDoesNotLookIntoAnEarlierMessage(t *testing.T) {
	t.Parallel()
	guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
	defer guard.Close()
	sent := bytes.Repeat([]byte{0, 0, 0, 0, 1, 'a'}, 2)
	first, own := &counts{}, map[string]int{"a": 1}
	serveOverHTTP(guard, httptest.NewRecorder(), bytes.NewReader(sent), func(s grpc.ServerStream) error {
		expect.Is(t, s.RecvMsg(first), nil)
		var worker sync.WaitGroup
		defer worker.Wait()
		worker.Go(func() { first.of["a"] = 1 }) // for the race detector
		return s.RecvMsg(&counts{own})
	}, grpc.ForceServerCodec(countCodec{}))
	expect.Equal(t, own["a"], 2) // it only looked like the last message
}

func TestFrozenPeerDoesNotKeepItsSuccessorOutWhileAMessageIsUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
		defer guard.Close()
		wakes := make(chan struct{})
		defer close(wakes)
		body, peer := io.Pipe()
		go peer.Write([]byte{0, 0, 0, 0, 1, 'a'})
		go serveOverHTTP(guard, frozenWriter{httptest.NewRecorder(), wakes}, body, func(s grpc.ServerStream) error {
			m := &counts{}
			return errors.Join(s.RecvMsg(m), s.SendMsg(&text{}), s.RecvMsg(m))
		}, grpc.ForceServerCodec(countCodec{}))
		synctest.Wait()
		expect.Is(t, guard.Write(t.Context(), bastion.Sequencer{Path: lock, Number: 2}, func(context.Context) error { return nil }), nil)
	})
}
