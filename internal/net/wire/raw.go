package wire

// Raw is a message of another protocol. A Conn sends it as it is, with no length or checksum.
type Raw []byte

// SizeVT implements pb.Message.
func (r Raw) SizeVT() int { return len(r) }

// MarshalToSizedBufferVT implements pb.Message.
func (r Raw) MarshalToSizedBufferVT(buf []byte) (int, error) { return copy(buf, r), nil }

// UnmarshalVT implements pb.Message, and always fails: a Conn cannot tell where one ends.
func (Raw) UnmarshalVT([]byte) error { return ErrMalformed }
