package master

import "time"

// NoteLoad says whether the master's loop was saturated, with no time to spare, in a period that has just ended.
// Work that can wait then gives way: expiries, and answers to the watchers of listings.
func (m *Master) NoteLoad(period time.Duration, saturated bool) {
	m.sessions.NoteLoad(saturated)
	m.invalidator.churn.noteLoad(period, saturated)
}
