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
	f.Add(":::")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := bastion.ParseSequencer(text)
		if err != nil {
			is(t, err, bastion.ErrInvalid)
			return
		}
		equal(t, s.String(), text)
		for i := range len(text) { // no single flipped bit goes unseen
			is(t, errOf(bastion.ParseSequencer(text[:i]+string([]byte{text[i] ^ 1})+text[i+1:])), bastion.ErrInvalid)
		}
	})
}
