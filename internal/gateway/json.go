package gateway

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// strictJSON is a connect.Codec of the given name that refuses unknown fields.
// Connect's own skips them, and would take a write with a misspelt guard for an
// unguarded one.
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (strictJSON) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

func (strictJSON) Unmarshal(data []byte, m any) error {
	if err := protojson.Unmarshal(data, m.(proto.Message)); err != nil {
		return fmt.Errorf("%w; see proto/gateway.proto for the fields", err)
	}
	return nil
}
