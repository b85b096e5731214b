package gateway

import (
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

// bounded limits a message's bytes, and its parts before any is decoded.
func bounded(bytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(bytes),
		uncompressed,
		connect.WithCodec(binaryCodec{}),
		connect.WithCodec(strictJSON("json")),
		connect.WithCodec(strictJSON("json; charset=utf-8")),
	)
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

func (binaryCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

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

func (strictJSON) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

func (strictJSON) Unmarshal(data []byte, m any) error {
	if limit := maxParts(m); countObjects(data)-1 > limit {
		return pb.TooManyParts(limit)
	}
	if err := protojson.Unmarshal(data, m.(proto.Message)); err != nil {
		return fmt.Errorf("%w; see proto/gateway.proto for the fields", err)
	}
	return nil
}

// countObjects counts the opening braces in JSON that are outside its strings.
func countObjects(text []byte) (objects int) {
	quoted := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case c == '\\' && quoted:
			i++
		case c == '{' && !quoted:
			objects++
		}
	}
	return objects
}
