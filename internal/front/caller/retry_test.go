package caller

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/session"
)

func TestOnlyAnOverloadSaysWhenToTryAgain(t *testing.T) {
	overloaded := session.Overload{RetryAfter: 1200 * time.Millisecond}
	for err, want := range map[error][2]string{fmt.Errorf("writing: %w", overloaded): {"2", "1200"}, bastion.ErrUnavailable: {}, http.ErrNoCookie: {}} {
		h := http.Header{}
		SetRetryAfter(h, err)
		if got := [2]string{h.Get("Retry-After"), h.Get("Grpc-Retry-Pushback-Ms")}; got != want {
			t.Errorf("after %q the headers are %q, want %q", err, got, want)
		}
	}
}
