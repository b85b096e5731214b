package bastion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Record is one event in a cell's history.
type Record struct {
	// Revision is the one that it drew. A release, an expiry or an administrator's act draws none, and has the last before it.
	Revision  uint64
	Time      Timestamp
	Principal string // empty if the cell did it unasked
	Session   uint64
	Kind      RecordKind
	Path      string
	Detail    string // for people

	Size     int    // of what a put wrote
	Replaced uint64 // the revision just before a put or a deletion, at which ReadAt gives what that replaced
	Grant    uint64 // the number of a lock's sequencer
	Shared   bool   // the lock's mode
	Until    uint64 // the last revision that a gap may have

	// Cursor is for HistoryQuery.After, in any session.
	Cursor string
}

// A RecordKind says what a Record is of.
type RecordKind string

// The kinds of Record.
const (
	RecordPut     RecordKind = "put"
	RecordMkdir   RecordKind = "mkdir"
	RecordDelete  RecordKind = "delete"
	RecordSetACL  RecordKind = "set_acl"
	RecordImport  RecordKind = "import" // a whole subtree has appeared
	RecordAcquire RecordKind = "acquire"
	RecordRelease RecordKind = "release"
	RecordExpire  RecordKind = "expire" // with a Grant, a lock was lost so; without, at the root, the session itself
	RecordAdmin   RecordKind = "admin"  // at the root
	RecordPurge   RecordKind = "purge"
	RecordGap     RecordKind = "gap" // events may be missing, from Revision through Until
)

func recordOf(e *pb.HistoryEvent) Record {
	r := Record{
		Revision: e.Revision, Time: Timestamp(e.Time), Principal: e.Principal, Session: e.Session,
		Kind: RecordKind(strings.ToLower(e.Op.String())), Path: e.Path, Detail: e.Detail,
		Size: int(e.Size), Grant: e.Grant, Shared: e.Shared, Until: e.Until,
		Cursor: cursorOf(e.Position()),
	}
	switch e.Op {
	case pb.HistoryEvent_PUT, pb.HistoryEvent_DELETE:
		// The old node's generation would not do: at that an import may have hidden it, or the history not have begun.
		if e.Old != nil {
			r.Replaced = e.Revision - 1
		}
	case pb.HistoryEvent_GAP:
		r.Detail = "no replica has these revisions: they are too old, or were never recorded"
	case pb.HistoryEvent_TRIMMED:
		r.Kind = RecordGap
		r.Detail = cmp.Or(e.Detail, "events of busy paths have been dropped to make room")
	}
	return r
}

// A HistoryQuery says which events are wanted.
type HistoryQuery struct {
	Path      string // which need not exist
	Recursive bool   // all that is below it too

	// Each of these that is set makes it begin later.
	After string    // a Record's Cursor, or a revision in decimal
	Since time.Time // by the masters' clocks
	Last  int       // at most so many of the events so far

	Follow bool // at the end, wait for more
}

// A History gives a query's events, oldest first. The cell keeps nothing for it, so
// it need not be closed, and goes on through failovers. It is not safe for concurrent use.
type History struct {
	client  *Client
	query   *pb.HistoryQuery
	rest    HistoryQuery
	lastGap uint64 // its Until
	err     error  // for all later calls
}

// History returns the events at a path that the caller could read when they happened, and can now.
// They include all that was acknowledged before the first Next, or else there is a RecordGap.
func (c *Client) History(q HistoryQuery) *History {
	h := &History{client: c, rest: q, query: &pb.HistoryQuery{Path: q.Path, Recursive: q.Recursive, Last: uint32(min(q.Last, 1<<30))}}
	if q.Since.UnixMilli() > 0 {
		h.query.SinceTime = uint64(q.Since.UnixMilli())
	}
	if q.After != "" {
		h.query.After, h.err = parseCursor(q.After)
	}
	if q.Last < 0 {
		h.err = pb.Errorf(pb.Code_INVALID, "the number of events (%d) must not be negative", q.Last)
	}
	return h
}

func cursorOf(at pb.Position) string { return fmt.Sprintf("%d-%d", at.Revision, at.Number) }

func parseCursor(cursor string) (*pb.HistoryPosition, error) {
	first, second, hasNumber := strings.Cut(cursor, "-")
	revision, err := strconv.ParseUint(first, 10, 64)
	at := pb.EndOfRevision(revision)
	if hasNumber && err == nil {
		at.Number, err = strconv.ParseUint(second, 10, 64)
	}
	if err != nil {
		return nil, pb.Errorf(pb.Code_INVALID, "%.60q is neither a revision nor an event's cursor", cursor)
	}
	return at.Proto(), nil
}

// Next returns the next events, which may be none: it returns within about a second, even if it follows.
// One that follows waits out an outage, as a Feed does, and any other ends with io.EOF. After any other error nothing is lost, and it may be called again.
func (h *History) Next(ctx context.Context) (records []Record, err error) {
	if h.err != nil {
		return nil, h.err
	}
	page, err := h.client.callHistory(ctx, h.query, h.rest.Follow)
	if err != nil {
		return nil, err
	}
	q := h.query
	if page.Search != nil {
		h.query = &pb.HistoryQuery{Path: q.Path, Recursive: q.Recursive, SinceTime: q.SinceTime, After: q.After, Last: q.Last, Search: page.Search}
		return nil, nil
	}
	h.query = &pb.HistoryQuery{Path: q.Path, Recursive: q.Recursive, SinceTime: q.SinceTime, After: page.Through, Wait: !page.More}
	if !page.More && h.rest.Since.Before(time.Now()) { // all that follows is later, whatever the master's clock says
		h.query.SinceTime = 0
		h.rest.Since = time.Time{}
	}
	h.rest.After = cursorOf(page.Through.Value())
	h.rest.Last = 0
	if !page.More && !h.rest.Follow {
		h.err = io.EOF
	}
	for _, e := range page.Events {
		if e.Until != 0 && e.Until == h.lastGap { // each page of a long gap tells of it
			continue
		}
		h.lastGap = max(h.lastGap, e.Until)
		records = append(records, recordOf(e))
	}
	return records, nil
}

// All returns the events up to the end of a query that does not follow.
func (h *History) All(ctx context.Context) (all []Record, err error) {
	for err == nil {
		var records []Record
		records, err = h.Next(ctx)
		all = append(all, records...)
	}
	if errors.Is(err, io.EOF) {
		return all, nil
	}
	return all, err
}

// Rest returns the query that goes on where this one is, as in another session.
func (h *History) Rest() HistoryQuery { return h.rest }

// eventsAfter yields those so far that follow a revision, and ends with any error.
func (c *Client) eventsAfter(ctx context.Context, path string, isRecursive bool, revision uint64) iter.Seq2[*pb.HistoryEvent, error] {
	return func(yield func(*pb.HistoryEvent, error) bool) {
		page := &pb.HistoryPage{Through: pb.EndOfRevision(revision).Proto(), More: true}
		for page.More {
			var err error
			if page, err = c.askHistory(ctx, &pb.HistoryQuery{Path: path, Recursive: isRecursive, After: page.Through}); err != nil {
				yield(nil, err)
				return
			}
			for _, e := range page.Events {
				if !yield(e, nil) {
					return
				}
			}
		}
	}
}

func (c *Client) askHistory(ctx context.Context, q *pb.HistoryQuery) (*pb.HistoryPage, error) {
	return c.callHistory(ctx, q, false)
}

func (c *Client) callHistory(ctx context.Context, q *pb.HistoryQuery, follows bool) (*pb.HistoryPage, error) {
	request := &pb.Request{History: q}
	if err := request.Validate(); err != nil {
		return nil, err
	}
	reply, err := call(ctx, c, func(now clock.Instant, done func(*pb.Reply, error)) *session.Call {
		return c.driver.session.AskHistory(now, request, follows, done)
	})
	switch {
	case errors.Is(err, ErrInvalid) && q.Purge == 0:
		return nil, fmt.Errorf("%w: this server's release has no history; upgrade it, or use another", ErrInvalid)
	case errors.Is(err, ErrUnavailable):
		return nil, fmt.Errorf("%w (the history needs a master of this release, and a replica that has caught up)", err)
	case err != nil:
		return nil, err
	}
	return reply.History, nil
}

// Purge erases from the history the contents of every version of a path, and of all below it, that has been
// replaced or deleted. So first replace a secret, and then purge it. The events stay, and a RecordPurge joins them.
//
// It returns once every replica that answers has erased them, and those are a majority of the voters. Any other does so
// when it returns, and gives nothing meanwhile. A feed that comes to them fails with ErrMissed.
// Only administrators may call it. If a replica may still run release 0.8, whose feeds would give them, it erases them from the history,
// and fails with ErrIncomplete. Any failure after which something may have been erased, that one too, is ErrUnknownOutcome.
func (c *Client) Purge(ctx context.Context, path string) (revision uint64, err error) {
	page, err := c.askHistory(ctx, &pb.HistoryQuery{Path: path, Purge: rand.Uint64() | 1})
	switch {
	case err == nil && page.GetIsPurgedFromFeeds():
		return page.Through.GetRevision(), nil
	case err == nil:
		return 0, incomplete(pb.PartialPurge("the replica that answered runs"))
	case errors.Is(err, ErrUnknownOutcome): // a replica's PartialPurge
		return 0, incomplete(err)
	case errors.Is(err, ErrInvalid), errors.Is(err, ErrTooLarge), errors.Is(err, ErrPermission):
		return 0, err
	}
	return 0, fmt.Errorf("%w: %w", ErrUnknownOutcome, err) // the session takes it for a read, and so does not say that
}
