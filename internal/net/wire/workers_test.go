package wire

import (
	"slices"
	"testing"
)

func TestJobsGoAheadOfTheBackground(t *testing.T) {
	var order []string
	var w *Workers
	done := make(chan struct{})
	w = newWorkers(1, func() {
		order = append(order, "background")
		if len(order) > 1 {
			close(done)
			return
		}
		w.OfferBackground()
		w.do(func() { order = append(order, "first") })
		w.do(func() { order = append(order, "second") })
	})
	w.OfferBackground()
	<-done
	w.close()
	if want := []string{"background", "first", "second", "background"}; !slices.Equal(order, want) {
		t.Errorf("they ran as %v, want %v", order, want)
	}
}

// A connection's Close waits for whichever job is to write to it.
func TestJobsAreDoneThoughTheWorkersClose(t *testing.T) {
	const jobs = 100
	w, done := newWorkers(1, nil), make(chan struct{}, jobs)
	for i := range jobs {
		if i == jobs/2 {
			w.close()
		}
		w.do(func() { done <- struct{}{} })
	}
	for range jobs {
		<-done
	}
}
