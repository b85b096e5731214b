package bastion

import "github.com/tallowmere/bastion/internal/pb"

// Mode is how a lock is held.
type Mode int

// The modes.
const (
	ModeExclusive Mode = iota
	ModeShared
)

func mode(shared bool) Mode {
	if shared {
		return ModeShared
	}
	return ModeExclusive
}

func (m Mode) String() string {
	if m == ModeShared {
		return "shared"
	}
	return "exclusive"
}

// A Sequencer is the proof of one grant of a lock. It cannot be made up from
// its visible fields: the cell rejects one that it did not issue.
type Sequencer struct {
	Path string
	Mode Mode
	// Number is above that of every earlier grant in the cell. A server that
	// refuses any number below the highest that it has seen for an exclusive
	// lock is safe from old holders without asking the cell.
	Number uint64

	tag uint64
}

func sequencer(s *pb.Sequencer) Sequencer { return Sequencer{s.Path, mode(s.Shared), s.Number, s.Tag} }

func (s Sequencer) message() *pb.Sequencer {
	return &pb.Sequencer{Path: s.Path, Shared: s.Mode == ModeShared, Number: s.Number, Tag: s.tag}
}

// String returns the form that ParseSequencer reads:
// path, mode, number, and the cell's tag with a checksum of the whole.
// It is ASCII whatever the path, so it can be an HTTP header.
func (s Sequencer) String() string { return s.message().Text() }

// ParseSequencer reads what String wrote. It fails with ErrInvalid if that has
// been altered. Whether the grant still stands is for Client.Check to say.
func ParseSequencer(text string) (Sequencer, error) {
	s, err := pb.ParseSequencer(text)
	if err != nil {
		return Sequencer{}, err
	}
	return sequencer(s), nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Sequencer) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Sequencer) UnmarshalText(text []byte) (err error) {
	*s, err = ParseSequencer(string(text))
	return err
}
