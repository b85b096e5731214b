package witness

import "cmp"

// version returns 0 for a file that is not there.
func (a audit) version(path string) uint64 { return cmp.Or(a.files[path], new(Event)).Version }

func (t *trial) judgeLedger() {
	durable := t.rule("P1", "every acknowledged entry of the ledger is there at the end, at its revision")
	void := t.rule("P8", "no entry that was refused or shed is there")
	for _, history := range t.under(ledgerDir) {
		for _, e := range history {
			for _, a := range t.audits {
				if did(creates)(e) {
					durable.expect(a.version(e.Path) == e.Version, e, a.files[e.Path], a.Event)
				} else if e.Verb == creates && !mayHaveActed(e) {
					void.expect(a.files[e.Path] == nil, e, a.files[e.Path])
				}
			}
		}
	}
}

func (t *trial) judgeAudits() {
	last := t.rule("P1", "every file is left with its last acknowledged write, or a later one")
	for _, history := range t.under(filesDir, beaconsDir) {
		w := newFloor(those(history, did(writes)), version).before(never)
		for _, a := range t.audits {
			last.expect(a.version(history[0].Path) >= w.Version, w, a.files[w.Path], a.Event)
		}
	}
	same := t.rule("P7", "every replica, made master, has the same files")
	for _, a := range t.audits {
		first := t.audits[0]
		if a.Data == first.Data {
			continue
		}
		same.expect(len(a.files) == len(first.files), first.Event, a.Event)
		for path, e := range first.files {
			same.expect(a.version(path) == e.Version && a.files[path].Data == e.Data, e, a.files[path], a.Event)
		}
	}
}

func (t *trial) judgeWatches() {
	forward := t.rule("P9", "a watch never goes back")
	told := t.rule("P9", "a watch whose session lives ends at the latest state")
	for _, history := range t.under(filesDir, beaconsDir) {
		latest := map[uint64]*Event{}
		for _, e := range those(history, did(isTold)) {
			if previous := latest[e.Session]; previous != nil {
				forward.expect(e.Version >= previous.Version, previous, e)
			}
			latest[e.Session] = e
		}
		for _, end := range those(t.paths[""], did(closes)) {
			if e := latest[end.Session]; e != nil && len(t.audits) > 0 {
				told.expect(e.Version == t.audits[0].version(e.Path), e, t.audits[0].files[e.Path])
			}
		}
	}
}
