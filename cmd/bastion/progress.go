package main

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/term"

	"github.com/tallowmere/bastion/internal/ops/admin"
)

const (
	redrawEvery = 200 * time.Millisecond
	eraseLine   = "\r\033[K"
)

// withProgress runs long work under one line that says what it is doing and for
// how long, and that is gone when it returns. Only a terminal is shown that.
func withProgress[T any](work func(admin.Progress) (T, error)) (T, error) {
	if !showsProgress() {
		return work(nil)
	}
	line := &progressLine{began: time.Now()}
	defer line.erase()
	return work(line.set)
}

func showsProgress() bool {
	return term.IsTerminal(int(os.Stderr.Fd())) && os.Getenv("TERM") != "dumb"
}

type progressLine struct {
	began time.Time

	mu     sync.Mutex
	doing  string
	redraw *time.Timer // nil while nothing is shown
}

func (l *progressLine) set(doing string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.doing = doing; l.redraw == nil {
		l.redraw = time.AfterFunc(redrawEvery, l.tick)
		l.draw()
	}
}

func (l *progressLine) tick() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.redraw != nil {
		l.draw()
		l.redraw.Reset(redrawEvery)
	}
}

func (l *progressLine) draw() {
	text := fmt.Sprintf("[%v] %s", time.Since(l.began).Truncate(time.Second), l.doing)
	if width, _, err := term.GetSize(int(os.Stderr.Fd())); err == nil && width > 1 {
		text = fmt.Sprintf("%.*s", width-1, text) // a line that wraps cannot be erased
	}
	fmt.Fprint(os.Stderr, eraseLine, text)
}

func (l *progressLine) erase() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.redraw != nil {
		l.redraw.Stop()
		l.redraw = nil
		fmt.Fprint(os.Stderr, eraseLine)
	}
}
