package witness

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion"
)

// Audit records every file that the witnesses have left, and which master said so.
// They must all have finished. To check a replica that has been repaired, hand
// the mastership to it and audit again.
func Audit(ctx context.Context, config Config, out io.Writer) error {
	w := &witness{Config: config, journal: journal{zipped: gzip.NewWriter(out)}}
	client, err := bastion.Dial(ctx, w.Cell, w.Options...)
	if err != nil {
		return err
	}
	defer client.Close()
	s := session{client, w}
	before, err := bastion.FetchStatus(ctx, w.Cell, w.Options...)
	if err != nil {
		return err
	}
	var fetches errgroup.Group
	fetches.SetLimit(64)
	if err := errors.Join(s.audit(ctx, root, &fetches), fetches.Wait()); err != nil {
		return err
	}
	after, err := bastion.FetchStatus(ctx, w.Cell, w.Options...)
	if err != nil {
		return err
	}
	if after.Epoch != before.Epoch {
		return errors.New("the master changed during the audit: audit again")
	}
	s.do(Event{Verb: auditsAll, Data: after.Master}, func(*Event) error { return nil })
	return w.finish()
}

func (s session) audit(ctx context.Context, dir string, fetches *errgroup.Group) error {
	for entry, err := range s.Entries(ctx, dir) {
		switch path := child(dir, entry.Name); {
		case err != nil:
			return err
		case entry.Dir:
			if err := s.audit(ctx, path, fetches); err != nil {
				return err
			}
		case path != ballast && !entry.Ephemeral:
			fetches.Go(func() error { return s.auditFile(ctx, path) })
		}
	}
	return nil
}

func (s session) auditFile(ctx context.Context, path string) error {
	e := s.do(Event{Verb: audits, Path: path}, func(e *Event) error {
		f, err := s.Fetch(ctx, path)
		e.Data, e.Version = f.Data, f.Generation
		return err
	})
	if e.Outcome != done {
		return fmt.Errorf("%s is listed, but reading it gave: %s", path, e.Outcome)
	}
	return nil
}
