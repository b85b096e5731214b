package gateway

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

// uncompressed turns gzip off. A call is charged for its bytes as they arrive, and
// gzip would make a thousand of each. A compressor also holds a megabyte.
var uncompressed = connect.WithCompression("gzip", nil, nil)

// bounded limits a message's bytes, and its parts before any is decoded. It has the work on a large one wait for the call's turn.
func bounded(call context.Context, bytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(bytes),
		uncompressed,
		connect.WithCodec(scheduledCodec{binaryCodec{}, call}),
		connect.WithCodec(scheduledCodec{strictJSON("json"), call}),
		connect.WithCodec(scheduledCodec{strictJSON("json; charset=utf-8"), call}),
	)
}

// A scheduledCodec is a connect.Codec that works in the turn of one call.
type scheduledCodec struct {
	connect.Codec
	call context.Context
}

// smallMessage is the size up to which the work on a message is covered by what its request is charged.
const smallMessage = 4 << 10

// entryBytes is about the memory that an entry of a listing takes, beside its name.
const entryBytes = 80

// compute does the work on a message of so many bytes.
func (c scheduledCodec) compute(bytes int, work func() error) error {
	if bytes <= smallMessage {
		return work()
	}
	return caller.Compute(c.call, work)
}

func (c scheduledCodec) Marshal(m any) (data []byte, err error) {
	size, body := sizeOf(m), caller.BodyOf(c.call)
	if listing, ok := m.(*api.Listing); ok {
		size += (len(listing.Entries) + len(listing.Gone)) * entryBytes
	}
	body.Hold(size) // while it waits for its turn
	defer body.Hold(-size)
	err = c.compute(size, func() error {
		data, err = c.Codec.Marshal(m)
		return err
	})
	return data, err
}

func (c scheduledCodec) Unmarshal(data []byte, m any) error {
	return c.compute(len(data), func() error { return c.Codec.Unmarshal(data, m) })
}

func maxParts(m any) int {
	if _, ok := m.(*api.FromClient); ok {
		return pb.MaxFrameParts
	}
	return caller.CallParts
}

// binaryCodec is the connect.Codec for protobuf's own encoding.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (binaryCodec) Marshal(m any) ([]byte, error) {
	if m, ok := m.(ownMessage); ok {
		return m.MarshalVT()
	}
	return proto.Marshal(m.(proto.Message))
}

// An ownMessage is one of our schema, with generated code that is several times quicker. Connect also sends gRPC's Status.
type ownMessage interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
}

func sizeOf(m any) int {
	if m, ok := m.(ownMessage); ok {
		return m.SizeVT()
	}
	return proto.Size(m.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, m any) error {
	if err := pb.CheckParts(data, m.(proto.Message), maxParts(m)); err != nil {
		return err
	}
	return proto.Unmarshal(data, m.(proto.Message))
}

// strictJSON is a connect.Codec of the given name that refuses unknown fields.
// Connect's own skips them, and would take a write with a misspelt guard for an
// unguarded one.
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (strictJSON) Marshal(m any) ([]byte, error) { return printJSON(m.(proto.Message)) }

func (strictJSON) Unmarshal(data []byte, m any) error {
	if limit := maxParts(m); countObjects(data)-1 > limit {
		return pb.TooManyParts(limit)
	}
	if err := protojson.Unmarshal(data, m.(proto.Message)); err != nil {
		return fmt.Errorf("%w; see proto/gateway.proto for the fields", err)
	}
	switch m.(type) {
	case changeRequest, *api.FromClient:
		return checkGivenValues(withEmptyContents(data))
	}
	return nil
}
