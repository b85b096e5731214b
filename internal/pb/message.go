package pb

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

// IsBulk reports whether the batch may be overtaken by those that are not (L5).
func (u *Uplink) IsBulk() bool { return len(u.Calls) > 0 || len(u.Forgets) > 0 }

// FindAddress returns the address of the replica named, or nil.
func FindAddress(among []*Address, name string) *Address {
	for _, a := range among {
		if a.Name == name {
			return a
		}
	}
	return nil
}
