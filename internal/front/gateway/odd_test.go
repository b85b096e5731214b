package gateway_test

// Requests that decode, but that no client of ours would make, go through a gateway and its relay to a master.
// All are in this process, so a panic in the relay or the master fails the test.

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

// An oddSource fills messages from their schema, so it covers a new field unasked.
type oddSource struct {
	*rand.Rand
	secret uint64 // of a session that is open
}

func oneOf[T any](s oddSource, among ...T) T { return among[s.IntN(len(among))] }

func (s oddSource) fill(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for range min(fields.Len(), 1+s.IntN(4)) {
		switch f := fields.Get(s.IntN(fields.Len())); {
		case f.IsList():
			list := m.Mutable(f).List()
			for range 1 + s.IntN(2) {
				list.Append(s.value(f, list.NewElement()))
			}
		default:
			m.Set(f, s.value(f, m.NewField(f)))
		}
	}
}

func (s oddSource) value(f protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	number := oneOf(s, 0, 1, 2, s.Uint64N(2000), math.MaxInt64, 1<<63, math.MaxUint64)
	text := oneOf(s, "/", "/a", "/a/b", "/b", oneOf(s, "", "a", "/a/", "//", "/\x00", "/acl/x", "*", "7", "/"+strings.Repeat("x", 5000)))
	if f.Name() == "session" {
		number = s.secret
	}
	switch v := zero.Interface().(type) {
	case protoreflect.Message:
		s.fill(v)
		return zero
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(s.IntN(f.Enum().Values().Len()+2) - 1))
	case bool:
		return protoreflect.ValueOf(true)
	case string:
		return protoreflect.ValueOf(text)
	case []byte:
		return protoreflect.ValueOf(oneOf(s, []byte(text), make([]byte, 5000)))
	case int32:
		return protoreflect.ValueOf(int32(number))
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case int64:
		return protoreflect.ValueOf(int64(number))
	}
	return protoreflect.ValueOf(number)
}

// eachSeed tries one seed after another on one cell, which must still take a write afterwards.
// Each has its own timeout, since together they wait for the disk many hundreds of times.
func eachSeed(t *testing.T, seeds uint64, try func(c *cell, g *gateway, seed uint64, s oddSource)) {
	t.Parallel()
	c := newCellFor(t, time.Duration(seeds+1)*testcell.Timeout, 1, replica.Config{})
	g := c.gateways[0]
	renewTimeout := func() {
		ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
		t.Cleanup(cancel)
		c.ctx = ctx
	}
	for seed := range seeds {
		renewTimeout()
		try(c, g, seed, oddSource{rand.New(rand.NewPCG(seed, 0)), c.open(g)(1).Session})
	}
	renewTimeout()
	must(g.Write(c.ctx, &api.WriteRequest{Path: "/afterwards"}))
}

func TestOddFramesStopNoServer(t *testing.T) {
	eachSeed(t, 100, func(c *cell, g *gateway, seed uint64, s oddSource) {
		stream := must(c.connect(g, &pb.Hello{Version: version.ClientProtocol.Newest, Session: s.secret}))
		frame := &pb.ClientFrame{}
		s.fill(frame.ProtoReflect())
		frame.Fragment, frame.Requests = nil, nil
		frame.ReplyAllowance = 0 // this client never asks for more
		for id := range uint64(300) {
			r := &pb.Request{}
			s.fill(r.ProtoReflect())
			r.Id = 2 + id
			if !r.IsZK() && r.Change.GetQuota() == nil { // those would end the connection, or shut the test out
				frame.Requests = append(frame.Requests, r)
			}
		}
		const last = 1
		frame.Requests = append(frame.Requests, &pb.Request{Id: last, Read: &pb.Read{Name: "/"}})
		c.ok(stream.Send(&api.FromClient{Frame: frame}))
		for isAnswered := false; !isAnswered; {
			down, err := stream.Receive()
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for _, reply := range down.Frame.GetReplies() {
				isAnswered = isAnswered || reply.Id == last
			}
		}
		stream.CloseRequest()
	})
}

// A handler that panics breaks its connection, where any other call gets a response or is still waiting.
func TestOddCallsStopNoServer(t *testing.T) {
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	methods := (&api.FromClient{}).ProtoReflect().Descriptor().ParentFile().Services().Get(0).Methods()
	eachSeed(t, 40, func(c *cell, g *gateway, seed uint64, s oddSource) {
		for _, i := range s.Perm(methods.Len()) {
			method := methods.Get(i)
			if method.IsStreamingServer() {
				continue // Poll and NextChanges take the same requests
			}
			request := dynamicpb.NewMessage(method.Input())
			s.fill(request)
			ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
			url := "http://" + g.addr + "/" + api.BastionName + "/" + string(method.Name())
			post := must(http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(must(proto.Marshal(request)))))
			post.Header.Set("Content-Type", "application/proto")
			if response, err := client.Do(post); err == nil {
				response.Body.Close()
			} else if deadline, _ := ctx.Deadline(); time.Now().Before(deadline) {
				t.Errorf("seed %d: %s of {%.300v}: %v", seed, method.Name(), request, err)
			}
			cancel()
		}
	})
}
