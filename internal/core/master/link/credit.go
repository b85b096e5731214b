package link

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// NoteTaken counts a batch that earns its proxy credit.
func (q *Queue) NoteTaken(arrivedAt clock.Instant) {
	q.taken++
	q.arrivedAt = arrivedAt
}

// giveCredit queues what is owed. The proxy sizes its window by how long the last batch has waited.
func (q *Queue) giveCredit(now clock.Instant, forReads bool) {
	if q.taken == 0 {
		return
	}
	batch := q.batch(forReads)
	batch.Taken = q.taken
	batch.WaitedMicros = uint32(min(max(now.Sub(q.arrivedAt), time.Microsecond), time.Hour).Microseconds())
	q.taken = 0
}
