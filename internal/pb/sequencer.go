package pb

import (
	"fmt"
	"hash/crc32"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"github.com/tallowmere/bastion/internal/name"
)

// maxSequencerText has room for the longest path with every byte escaped, and all that follows it.
const maxSequencerText = 3 * (name.MaxPath + 64)

// Text returns the form in which a sequencer is passed around:
// path, mode, number, and the cell's tag with a checksum of the whole.
// It is always ASCII, as an HTTP header must be. If the path is not, the whole
// is percent-encoded, and so begins with % in place of a slash.
func (s *Sequencer) Text() string {
	if strings.ContainsFunc(s.Path, func(r rune) bool { return r > unicode.MaxASCII }) {
		return url.QueryEscape(s.unescapedText())
	}
	return s.unescapedText()
}

// unescapedText is also the form in which release b30bd03c gave out every sequencer, and stored values may have it.
func (s *Sequencer) unescapedText() string {
	mode := "exclusive"
	if s.Shared {
		mode = "shared"
	}
	text := fmt.Sprintf("%s:%s:%d:%016x", s.Path, mode, s.Number, s.Tag)
	return fmt.Sprintf("%s%08x", text, crc32.ChecksumIEEE([]byte(text)))
}

// ParseSequencer reads what Text wrote, and refuses it if it has been altered.
// It also reads the unescaped form, which callers may have stored.
func ParseSequencer(text string) (*Sequencer, error) {
	s := &Sequencer{}
	unescaped := text[:min(len(text), maxSequencerText)] // a longer text cannot print as it was
	if strings.HasPrefix(text, "%") {
		unescaped, _ = url.QueryUnescape(unescaped)
	}
	parts := strings.Split(unescaped, ":")
	if n := len(parts) - 3; n > 0 && len(parts[n+2]) > 16 {
		// A field that does not parse cannot print as it was, which is tested below.
		s.Path, s.Shared = strings.Join(parts[:n], ":"), parts[n] == "shared"
		s.Number, _ = strconv.ParseUint(parts[n+1], 10, 64)
		s.Tag, _ = strconv.ParseUint(parts[n+2][:16], 16, 64)
	}
	altered := s.Text() != text && s.unescapedText() != text
	if altered || CheckPath(s.Path) != nil {
		return nil, Errorf(Code_INVALID, "%.100q is not a sequencer, or has been altered; pass it on exactly as it was given", text)
	}
	return s, nil
}
