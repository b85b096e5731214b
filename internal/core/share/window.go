package share

// windowSteps is how many steps a LoadWindow takes to open fully. It closes as far as two of them.
const windowSteps = 16

// A LoadWindow is the part of some window that a loop has time for. It halves after a period in which
// the loop was saturated, down to an eighth, and otherwise opens by a step. The zero value is wide open.
type LoadWindow struct{ closed int }

// NoteLoad takes the end of a period.
func (w *LoadWindow) NoteLoad(saturated bool) {
	open := windowSteps - w.closed
	if saturated {
		open = max(open/2, 2)
	} else {
		open = min(open+1, windowSteps)
	}
	w.closed = windowSteps - open
}

// Of returns how much of a whole window is open.
func (w *LoadWindow) Of(whole int) int { return whole / windowSteps * (windowSteps - w.closed) }
