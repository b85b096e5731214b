package figures

import (
	"reflect"
	"testing"
	"time"
)

func TestLongestSyncIsOneOfTheTimedPart(t *testing.T) {
	got := NewSyncs(3 * time.Second)
	got.Add("r1", -0.5, 900)
	got.Add("r1", 0.2, 4)
	got.Add("r2", 2.5, 80)
	got.Add("r3", 2.6, 7)
	got.Add("r1", 3.1, 900)
	if want := (&Syncs{80, "r2", 2.5, []float64{4, 0, 80}}); !reflect.DeepEqual(got, want) {
		t.Errorf("%+v, want %+v", got, want)
	}
}
