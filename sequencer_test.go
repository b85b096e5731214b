package bastion_test

import (
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
)

func TestSequencerCannotBeForged(t *testing.T) {
	ctx, c, dir := dial(t)
	l, err := c.Acquire(ctx, dir+"/with:colons", bastion.CreateIfAbsent())
	is(t, err, nil)
	real := l.Sequencer()
	parsed, err := bastion.ParseSequencer(real.String())
	is(t, err, nil)
	is(t, c.Check(ctx, parsed), nil)

	is(t, errOf(bastion.ParseSequencer(strings.Replace(real.String(), "exclusive", "shared", 1))), bastion.ErrInvalid)
	guessed := bastion.Sequencer{Path: real.Path, Mode: real.Mode, Number: real.Number}
	is(t, c.Check(ctx, guessed), bastion.ErrStale)
	changed(t, bastion.ErrStale)(c.Write(ctx, dir+"/f", nil, bastion.IfHeld(guessed)))
}

func FuzzParseSequencer(f *testing.F) {
	f.Add(bastion.Sequencer{Path: "/a:b", Mode: bastion.ModeShared, Number: 7}.String())
	f.Add(bastion.Sequencer{Path: "/50% zü+", Number: 7}.String())
	f.Add(":::")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := bastion.ParseSequencer(text)
		if err != nil {
			is(t, err, bastion.ErrInvalid)
			return
		}
		if strings.HasPrefix(text, s.String()[:1]) { // or else it is the unescaped form
			equal(t, s.String(), text)
		}
		for i := range len(text) { // no single flipped bit goes unseen
			is(t, errOf(bastion.ParseSequencer(text[:i]+string([]byte{text[i] ^ 1})+text[i+1:])), bastion.ErrInvalid)
		}
	})
}

// The Python client's tests have the same texts.
func TestSequencerBeyondASCIIIsEscaped(t *testing.T) {
	const escaped, unescaped = "%2F50%25+z%C3%BC%2B~%2F%E6%9D%B1%E4%BA%AC%3Ashared%3A7%3A000000000000000042244167", "/50% zü+~/東京:shared:7:000000000000000042244167"
	s := bastion.Sequencer{Path: "/50% zü+~/東京", Mode: bastion.ModeShared, Number: 7}
	longest := bastion.Sequencer{Path: strings.Repeat("/"+strings.Repeat("東", 85), 4), Number: 1<<64 - 1}
	equal(t, s.String(), escaped)
	for text, want := range map[string]bastion.Sequencer{escaped: s, unescaped: s, longest.String(): longest} {
		parsed, err := bastion.ParseSequencer(text)
		is(t, err, nil)
		equal(t, parsed, want)
	}
}
