package pb

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// Message is any message of the schema.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Encode returns a message's encoding.
func Encode(m Message) []byte {
	b := make([]byte, m.SizeVT())
	EncodeInto(b, m)
	return b
}

// EncodeInto encodes a message into a buffer of exactly its size.
func EncodeInto(b []byte, m Message) {
	if n, err := m.MarshalToSizedBufferVT(b); err != nil || n != len(b) {
		panic("pb: a message changed while it was being encoded")
	}
}

// DecodeClientFrame counts a frame's requests and parts before it decodes any, since two
// bytes on the wire can be a hundred in memory, and a reply.
func DecodeClientFrame(b []byte) (*ClientFrame, error) {
	f := &ClientFrame{}
	return f, f.Decode(b)
}

// Decode is DecodeClientFrame into a frame that the caller has.
func (f *ClientFrame) Decode(b []byte) error {
	const requestsField = 1
	for rest, requests := b, 0; len(rest) > 0; {
		field, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if rest = rest[n:]; field == requestsField {
			requests++
		}
		if requests > MaxFrameRequests {
			return fmt.Errorf("more than %d requests in one frame", MaxFrameRequests)
		}
	}
	*f = ClientFrame{}
	if err := CheckParts(b, (*ClientFrame)(nil), MaxFrameParts); err != nil {
		return err
	}
	return f.UnmarshalVT(b)
}

// IsBulk reports whether the batch may be overtaken by those that are not (L5).
func (u *Uplink) IsBulk() bool { return len(u.Calls) > 0 || len(u.Forgets) > 0 }

// IsAboutLink reports whether the batch is for any replica, and not for the master alone.
func (u *Uplink) IsAboutLink() bool {
	return u.Probe != 0 || u.Proxy != nil || u.Ping || u.Claim != nil
}

// FindAddress returns the address of the replica named, or nil.
func FindAddress(among []*Address, name string) *Address {
	for _, a := range among {
		if a.Name == name {
			return a
		}
	}
	return nil
}
