package bastion

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/survey"
)

func newSurvey(book addressBook, o options) *survey.Survey {
	census := dial.NewCensus(dial.Config{Cell: book.cell, Certified: o.certified, Pinned: book.placement == Pinned})
	return &survey.Survey{Census: census, Dial: o.dial, LookUp: o.lookUp, Principal: o.principal, Every: maxBackoff}
}

// confirm turns each answer into a failure, unless it came from the cell that the given addresses mean (P13).
// So nothing is learned from another cell, and no session is opened there.
func (k *connector) confirm(ctx context.Context, finished []*attempt) {
	for _, a := range finished {
		k.survey.Note(survey.Greeting{Addr: a.addr, Server: a.result.server, Welcome: a.result.welcome})
	}
	for _, a := range finished {
		l := a.result
		if a.err != nil && l.welcome.GetError().GetCode() != pb.Code_OVERLOADED {
			continue
		}
		if err := k.checkCell(ctx, l.welcome); err != nil { // mutant:identity-confirm
			l.server.PutLast()
			if l.conn != nil {
				l.conn.Close()
			}
			a.result.conn, a.result.welcome = nil, nil
			a.err = fmt.Errorf("%s: %w", a.addr, err)
		}
	}
}

// checkCell returns nil if a server is of the cell that is meant. If there is no telling yet, it greets the others until there is.
// A server that has joined no cell passes too if it has the right name, since it can only be asked for status.
func (k *connector) checkCell(ctx context.Context, w *pb.Welcome) error {
	isDecided := func(survey.Greeting) bool { return k.survey.Meant(k.purpose) != nil }
	switch matches := k.book.cell.Identity.Matches(w); {
	case w.CellId == 0 && matches:
		return nil
	case w.CellId == 0:
		return fmt.Errorf("this server has yet to join a cell, and is not known to be of %q", k.book.cell.Identity)
	case matches && !isDecided(survey.Greeting{}):
		k.survey.Run(ctx, isDecided)
	}
	if !k.survey.Means(w.CellId, k.purpose) {
		return fmt.Errorf("this is another cell, called %q", w.Cell)
	}
	return nil
}

// keepToCell binds the connector, for good, to the cell that has just opened its session.
func (k *connector) keepToCell() {
	k.cell = k.lastCell
	k.cellID = k.lastCellID
	k.survey = nil
}

// explain returns why it has not found its cell, given the error of its last attempt.
func (k *connector) explain(last error) error {
	if k.cellID != 0 {
		return last
	}
	return cmp.Or(k.survey.Doubt(k.purpose), last)
}
