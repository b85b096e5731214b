package bastion

// No node records that it is sequential. One that this cell named has its own instance in its name. For
// one that another cell may have named, a revert asks how it came: by an import, by a mirror, or by a plain write.

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// isNamedByCell reports whether a file was made as a sequential one: its name has the very revision that made it.
func isNamedByCell(path string, f *File) bool {
	number, ok := name.NumberInName(path)
	return ok && !f.Dir && number == f.Instance
}

// origins tells the sequential files that another cell has named from ordinary ones. It asks the cell nothing twice.
type origins struct {
	client   *Client
	revision uint64 // the cell's
	progress func() // is called after each question

	makings       map[uint64]string      // what whyMade has said of the files that each revision made
	records, past map[string][]mirroring // by the roots of copies: what the tree shows, and what the history does
}

// A mirroring is a range of revisions in which a directory was a mirror's copy, or may have been.
type mirroring struct {
	from, through uint64
	highest       uint64 // no sequential name that it copied has a higher number
	why           string
}

const (
	copiedByMirror = "a sequential file that a mirror has copied"
	cameByImport   = "a sequential file that has been imported"
	unknownOrigin  = "perhaps a sequential file that has been imported or mirrored: the history does not show how it was made"
)

func newOrigins(c *Client, revision uint64, progress func()) *origins {
	return &origins{
		client: c, revision: revision, progress: progress,
		makings: map[uint64]string{}, records: map[string][]mirroring{}, past: map[string][]mirroring{},
	}
}

// whyNamedElsewhere returns "" if a file is known to have the name that its writer chose.
func (o *origins) whyNamedElsewhere(ctx context.Context, path string, instance uint64) (why string, err error) {
	number, ok := name.NumberInName(path)
	if !ok || !name.WasRenamed(name.SequentialEnd(path)) && (number < name.FirstTimedRevision || number > math.MaxInt64) {
		return "", nil
	}
	for root, _ := name.Split(path); root != name.Root; root, _ = name.Split(root) {
		all, err := o.mirrorings(ctx, root, instance)
		if err != nil {
			return "", err
		}
		if i := slices.IndexFunc(all, func(m mirroring) bool { return m.from <= instance && instance <= m.through && number <= m.highest }); i >= 0 {
			return all[i].why, nil
		}
	}
	if number > 2*o.revision { // as in highestCopied
		return "", nil
	}
	why, isKnown := o.makings[instance]
	if !isKnown {
		why, err = o.whyMade(ctx, path, instance)
		o.makings[instance] = why
		o.progress()
	}
	if why == cameByImport && number > o.revision { // that would have renamed it
		return "", err
	}
	return why, err
}

// mirrorings returns those of a directory, or at least all that may include a revision.
// A record that may not be read counts for nothing. The file's own event then tells.
func (o *origins) mirrorings(ctx context.Context, root string, revision uint64) (_ []mirroring, err error) {
	path := name.MirrorRecord(root)
	if pb.CheckPath(path) != nil {
		return nil, nil
	}
	found, isKnown := o.records[root]
	if !isKnown {
		record, err := o.client.fetchNode(ctx, path)
		if err != nil && !errors.Is(err, ErrPermission) {
			return nil, err
		}
		if record != nil {
			found = []mirroring{{record.Instance, record.Generation, o.highestCopied(record.Data), copiedByMirror}}
		}
		o.records[root] = found
		o.progress()
	}
	if len(found) > 0 && found[0].from <= revision {
		return found, nil
	}
	if found, isKnown = o.past[root]; !isKnown {
		if found, err = o.pastMirrorings(ctx, path); err != nil && !errors.Is(err, ErrPermission) {
			return nil, err
		}
		o.past[root] = found
	}
	return found, nil
}

// pastMirrorings takes the path of a record. Each transaction that copies a file also writes that.
func (o *origins) pastMirrorings(ctx context.Context, path string) (all []mirroring, _ error) {
	defer o.progress()
	last := -1 // in all, that of the record whose events are at hand
	for e, err := range o.client.eventsAfter(ctx, path, false, 0) {
		switch {
		case err != nil:
			return nil, err
		case e.Op == pb.HistoryEvent_GAP, e.Op == pb.HistoryEvent_TRIMMED:
			all = append(all, mirroring{e.Revision, e.Until, o.revision, unknownOrigin})
		case e.Op == pb.HistoryEvent_PUT, e.Op == pb.HistoryEvent_DELETE:
			from := e.Revision
			if e.Old != nil {
				from = e.Old.Instance
			}
			if last < 0 || all[last].from != from {
				last = len(all)
				all = append(all, mirroring{from: from, highest: math.MaxInt64, why: copiedByMirror})
			}
			all[last].through = e.Revision
			if e.Op == pb.HistoryEvent_DELETE {
				all[last].through = e.Old.GetGeneration()
				if record, err := o.client.ReadAt(ctx, path, e.Revision-1); err == nil { // or else any number may be the source's
					all[last].highest = o.highestCopied(record.Data)
				}
			}
			o.progress()
		}
	}
	return all, nil
}

// highestCopied takes the contents of a record. A partial copy may have names from after
// the revision in that. But revisions follow the time of day, so twice as much is years ahead.
func (o *origins) highestCopied(record string) uint64 {
	var source struct{ Revision uint64 }
	if json.Unmarshal([]byte(record), &source) != nil {
		return o.revision
	}
	return 2 * max(source.Revision, o.revision)
}

// whyMade returns "" if a file is known to have been made by a write that was not a mirror's.
func (o *origins) whyMade(ctx context.Context, path string, instance uint64) (string, error) {
	for e, err := range o.client.eventsAfter(ctx, path, false, instance-1) {
		switch {
		case err != nil:
			return "", err
		case e.Detail == pb.MirroredDetail && e.Revision == instance:
			return copiedByMirror, nil
		case e.Op == pb.HistoryEvent_PUT && e.Revision == instance: // mutant:H3-written-here
			return "", nil
		case e.Op == pb.HistoryEvent_IMPORT:
			return cameByImport, nil
		}
		if e.Revision > instance {
			break
		}
	}
	return unknownOrigin, nil
}
