package guard

import "time"

const (
	// maxNotices is how many messages may wait for a reader. Later ones are dropped.
	maxNotices = 64
	// flushTimeout is how long the last messages may delay the release of the lock.
	flushTimeout = time.Second
)

// notices delivers messages for the user in order. The holder must never wait for that:
// its session would keep the lock while it passed on neither renewals nor signals.
type notices struct {
	queue     chan string
	delivered chan struct{}
}

func startNotices(deliver func(string)) notices {
	n := notices{make(chan string, maxNotices), make(chan struct{})}
	go func() {
		defer close(n.delivered)
		for message := range n.queue {
			deliver(message)
		}
	}()
	return n
}

func (n notices) post(message string) {
	select {
	case n.queue <- message:
	default:
	}
}

// flush ends the use of n.
func (n notices) flush() {
	close(n.queue)
	select {
	case <-n.delivered:
	case <-time.After(flushTimeout):
	}
}
