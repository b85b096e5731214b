package witness

// Every answer about a file names its version, so the order of its writes is known
// and there is nothing to search for. Its history is linearizable if no call sees
// less than one that ended before it began, and each version is that of one write,
// which had begun.

import (
	"maps"
	"path"
	"slices"
	"strconv"
)

// answered reports whether e is a read that learned something, be it absence.
func answered(e *Event) bool {
	return (e.Verb == reads || e.Verb == audits) && (e.Outcome == done || e.Outcome == absent)
}

// registers returns the histories of the names that are never deleted.
func (t *trial) registers() [][]*Event {
	return slices.DeleteFunc(t.under(root), func(h []*Event) bool {
		dir := path.Dir(h[0].Path)
		return dir == membersDir || path.Dir(dir) == rotorsDir || dir == locksDir
	})
}

func (t *trial) judgeVersions() {
	fresh := t.rule("P4", "no read or listing is older than what anyone had been told")
	single := t.rule("P4", "one version has one content")
	for _, history := range t.registers() {
		facts := those(history, did(reads, audits, isTold, writes, creates))
		known, first := newFloor(facts, version), map[uint64]*Event{}
		for _, e := range those(history, answered) {
			newer := known.before(e.Began)
			fresh.expect(e.Version >= newer.Version, newer, e)
		}
		for _, e := range facts {
			if first[e.Version] == nil {
				first[e.Version] = e
			}
			single.expect(e.Data == first[e.Version].Data, first[e.Version], e)
		}
	}
	rising := t.rule("P4", "a change's revision is above all that anyone had been told of")
	known := newFloor(those(t.events, did(reads, isTold, writes, creates, fences)), version)
	for _, e := range those(t.events, did(writes, creates, fences)) {
		newer := known.before(e.Began)
		rising.expect(e.Version > newer.Version, newer, e)
	}
}

func (t *trial) judgeCaches() {
	honest := t.rule("P5", "a cache is not served once its lease has gone unconfirmed")
	for _, e := range t.events {
		if e.Lapsed {
			honest.expect(!e.Cached, e)
		}
	}
}

// judgeOrigins traces what was read to the one write that had those contents.
func (t *trial) judgeOrigins() {
	written := t.rule("P8", "what is read was written, once, by a call that had begun and was not refused")
	swapped := t.rule("P4", "nothing comes between a swap and the generation that it expected")
	for _, history := range t.under(filesDir, beaconsDir) {
		attempts, versions := map[string]*Event{}, map[uint64]*Event{}
		for _, e := range history {
			if e.Verb == writes {
				attempts[e.Data] = e
			}
		}
		took := map[*Event]uint64{}
		for _, e := range those(history, func(e *Event) bool { return e.Outcome == done && e.Version > 0 }) {
			w := attempts[e.Data]
			if took[w] == 0 {
				took[w] = e.Version
			}
			written.expect(w != nil && mayHaveActed(w) && w.Began <= e.Ended && took[w] == e.Version, w, e)
			versions[e.Version] = w
		}
		var previous uint64
		for _, v := range slices.Sorted(maps.Keys(versions)) {
			if w := versions[v]; w != nil && w.Guard != 0 {
				swapped.expect(w.Guard == previous, versions[previous], w)
			}
			previous = v
		}
	}
}

// judgeLives is for names that are created once, and later deleted or left to expire.
func (t *trial) judgeLives() {
	kept := t.rule("P4", "a name is not absent between its creation and its deletion")
	patient := t.rule("P6", "an ephemeral file lasts as long as its session was promised")
	gone := t.rule("P4", "a name that anyone has known to be gone is never read again")
	for _, history := range t.under(rotorsDir+"/", membersDir+"/") {
		rule, lastsUntil := kept, never
		switch dir, name := path.Split(history[0].Path); dir {
		case rotorsDir + "/":
			continue
		case membersDir + "/":
			owner, _ := strconv.ParseUint(name, 10, 64)
			rule, lastsUntil = patient, t.keeps[owner]
		}
		for _, e := range history {
			if e.Verb == deletes && mayHaveActed(e) {
				lastsUntil = min(lastsUntil, e.Began)
			}
		}
		birth := firstToEnd(those(history, did(creates, reads)))
		death := firstToEnd(those(history, func(e *Event) bool {
			return did(deletes)(e) || answered(e) && e.Outcome == absent && e.Began > birth.Ended
		}))
		for _, e := range those(history, answered) {
			if e.Began > birth.Ended && e.Ended < lastsUntil {
				rule.expect(e.Outcome == done, birth, e)
			} else if e.Began > death.Ended {
				gone.expect(e.Outcome == absent, death, e)
			}
		}
	}
}

func firstToEnd(events []*Event) *Event {
	first := &Event{Ended: never}
	for _, e := range events {
		if e.Ended < first.Ended {
			first = e
		}
	}
	return first
}
