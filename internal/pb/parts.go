package pb

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A part is a message within a message. It can be two bytes on the wire and two
// hundred in memory, so a caller's parts are counted before any is decoded.
const (
	MaxFrameParts = 1 << 15 // in a frame from a client
	PartBytes     = 256     // no part takes more memory, apart from its strings and its own parts
)

// CheckParts refuses the encoding of a message that has more than limit parts, at any depth.
func CheckParts(encoded []byte, of protoreflect.ProtoMessage, limit int) *Error {
	if len(encoded) <= 2*limit || countParts(encoded, of.ProtoReflect().Descriptor()) <= limit {
		return nil
	}
	return TooManyParts(limit)
}

// TooManyParts is the error of CheckParts.
func TooManyParts(limit int) *Error {
	return Errorf(Code_TOO_LARGE, "the message is over the limit of %d nested messages, such as requests and operations; split it", limit)
}

// countParts recurses only as deep as the schema, in which no message holds one of its own type.
func countParts(b []byte, of protoreflect.MessageDescriptor) (parts int) {
	for len(b) > 0 {
		// The generated decoders keep only the low 32 bits of a field's number, and accept
		// some bytes that package protowire does not. So what cannot be read counts as all parts.
		number, kind, tagLen := protowire.ConsumeTag(b)
		if tagLen < 0 {
			return parts + len(b)/2
		}
		valueLen := protowire.ConsumeFieldValue(number, kind, b[tagLen:])
		if valueLen < 0 {
			return parts + len(b)/2
		}
		if field := of.Fields().ByNumber(number); kind == protowire.BytesType && field != nil && field.Message() != nil {
			value, _ := protowire.ConsumeBytes(b[tagLen:])
			parts += 1 + countParts(value, field.Message())
		}
		b = b[tagLen+valueLen:]
	}
	return parts
}

// decodeWithin decodes a message, unless it has more than limit parts.
func decodeWithin(encoded []byte, into interface {
	Message
	protoreflect.ProtoMessage
}, limit int) error {
	if err := CheckParts(encoded, into, limit); err != nil {
		return err
	}
	return into.UnmarshalVT(encoded)
}
