package main

// Whatever reads a server's log may stall or end. Neither may hold up the goroutine that logs,
// which may be the one that passes on KeepAlives, or end the process (P10).

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxQueuedLogBytes = 1 << 20
	logFlushTimeout   = time.Second
)

// logger returns the log of a command that runs for long, such as a server.
func (out *printer) logger() *slog.Logger {
	out.startLog.Do(func() {
		// A write to a broken pipe then only fails. Unlike signal.Ignore, this is not passed on to child processes.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		out.log = newLogQueue(os.Stderr, func(dropped int64) {
			slog.New(out.logHandler(os.Stderr)).Warn("lines of this log were dropped, because its reader fell behind", "lines", dropped)
		})
	})
	return slog.New(out.logHandler(out.log))
}

func (out *printer) logHandler(w io.Writer) slog.Handler {
	if out.json {
		return slog.NewJSONHandler(w, nil)
	}
	return slog.NewTextHandler(w, nil)
}

// stderr returns where to write after all that has been logged so far.
func (out *printer) stderr() io.Writer {
	if out.log != nil {
		return out.log
	}
	return os.Stderr
}

// flushLog waits a little for the log to be written. Call it before the process exits.
func (out *printer) flushLog() {
	for deadline := time.Now().Add(logFlushTimeout); out.log != nil && out.log.queuedBytes.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// A logQueue is a writer that never waits. It passes lines on in order, and drops those that it has no room for.
type logQueue struct {
	mu          sync.Mutex // for writers
	lines       chan []byte
	queuedBytes atomic.Int64 // includes the line that is being written
	dropped     atomic.Int64
}

func newLogQueue(to io.Writer, reportDropped func(lines int64)) *logQueue {
	q := &logQueue{lines: make(chan []byte, maxQueuedLogBytes/64)}
	go func() {
		for line := range q.lines {
			_, _ = to.Write(line) // there is nowhere to report a failure
			if len(q.lines) == 0 && q.dropped.Load() > 0 {
				reportDropped(q.dropped.Swap(0))
			}
			q.queuedBytes.Add(-int64(len(line)))
		}
	}()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == cap(q.lines) || q.queuedBytes.Load() >= maxQueuedLogBytes {
		q.dropped.Add(1)
		return len(line), nil
	}
	q.queuedBytes.Add(int64(len(line)))
	q.lines <- bytes.Clone(line)
	return len(line), nil
}
