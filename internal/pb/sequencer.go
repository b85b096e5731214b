package pb

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
)

// maxSequencerText has room for the longest path, and all that follows it.
const maxSequencerText = name.MaxPath + 64

// Text returns the form in which a sequencer is passed around:
// path, mode, number, and the cell's tag with a checksum of the whole.
func (s *Sequencer) Text() string {
	mode := "exclusive"
	if s.Shared {
		mode = "shared"
	}
	text := fmt.Sprintf("%s:%s:%d:%016x", s.Path, mode, s.Number, s.Tag)
	return fmt.Sprintf("%s%08x", text, crc32.ChecksumIEEE([]byte(text)))
}

// ParseSequencer reads what Text wrote, and refuses it if it has been altered.
func ParseSequencer(text string) (*Sequencer, error) {
	s := &Sequencer{}
	parts := strings.Split(text[:min(len(text), maxSequencerText)], ":") // a longer text cannot print as it was
	if n := len(parts) - 3; n > 0 && len(parts[n+2]) > 16 {
		// A field that does not parse cannot print as it was, which is tested below.
		s.Path, s.Shared = strings.Join(parts[:n], ":"), parts[n] == "shared"
		s.Number, _ = strconv.ParseUint(parts[n+1], 10, 64)
		s.Tag, _ = strconv.ParseUint(parts[n+2][:16], 16, 64)
	}
	if s.Text() != text || CheckPath(s.Path) != nil {
		return nil, Errorf(Code_INVALID, "%.100q is not a sequencer, or has been altered; pass it on exactly as it was given", text)
	}
	return s, nil
}
