package gateway

// Only one who has seen a cell's past can tell that the cell has lost it (R2). A caller has no hello in which
// to say what it has seen, so each call may carry that, and its answer then says what to carry next.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// seenHeader has the highest revision that the caller has seen. In an answer it has one that the caller has now seen, or seenLost.
	seenHeader = "Bastion-Seen"
	seenLost   = "lost"
)

var errUnvetted = errors.New("the cell's answer is withheld")

// A sighting is the seenHeader of a call that has one.
type sighting struct {
	revision uint64
	answer   http.Header
}

type sightingKey struct{}

func readSeen(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if text := r.Header.Get(seenHeader); text != "" {
			revision, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				refuse(w, r, pb.Errorf(pb.Code_INVALID, "%s must be the highest number that an answer has had in that header, or 0", seenHeader))
				return
			}
			r = r.WithContext(context.WithValue(r.Context(), sightingKey{}, sighting{revision, w.Header()}))
		}
		next.ServeHTTP(w, r)
	}
}

func seenBy(call context.Context) uint64 {
	s, _ := call.Value(sightingKey{}).(sighting)
	return s.revision
}

// answerSeen sets the answer's seenHeader, if the call had one, unless it says seenLost.
func answerSeen(call context.Context, text string) {
	if s, ok := call.Value(sightingKey{}).(sighting); ok && s.answer.Get(seenHeader) != seenLost {
		s.answer.Set(seenHeader, text)
	}
}

func (s service) tellSeen(call context.Context) {
	if call.Value(sightingKey{}) != nil {
		answerSeen(call, strconv.FormatUint(s.Seen.Load(), 10))
	}
}

// refusePast returns a server's refusal of a caller that has seen what the cell has lost, or nil.
func refusePast(call context.Context, w *pb.Welcome) error {
	if seenBy(call) == 0 || !w.GetWentBack() || w.Error.GetCode() != pb.Code_INVALID {
		return nil
	}
	answerSeen(call, seenLost)
	return w.Error
}

// takeLine returns a kept line, unless the caller has since seen something elsewhere, of which only a hello can tell its server.
func (s service) takeLine(call context.Context, x exchange) *line {
	l := s.Lines.take(x.session, x.request)
	if l != nil && seenBy(call) > max(l.seen, s.Seen.Load()) {
		s.Lines.discard(l)
		return nil
	}
	return l
}

// vetAnswer takes the error of a call in the gateway's own session, and replaces it if the cell has lost what the caller has seen.
// It comes after the answer, since only a server that has a master can tell. An agent does not ask for each read of its cache:
// its own session is refused for whatever has passed through it.
func (s service) vetAnswer(call context.Context, answer error) error {
	isAnswer := call.Err() == nil && !errors.Is(answer, bastion.ErrUnavailable) && !errors.Is(answer, bastion.ErrUnknownOutcome)
	if seenBy(call) == 0 || s.Lines != nil || !isAnswer {
		return answer
	}
	nc, _, err := s.dial(call, &pb.Hello{})
	if err != nil {
		return fmt.Errorf("%w: %w", errUnvetted, err)
	}
	_ = nc.Close() // the greeting was all that we came for
	return answer
}
