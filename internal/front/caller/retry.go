package caller

import (
	"math"
	"net/http"
	"strconv"

	"github.com/tallowmere/bastion"
)

// SetRetryAfter passes on when an overloaded cell should be tried again, in the terms of HTTP and of gRPC, if an error says.
func SetRetryAfter(h http.Header, err error) {
	if after := bastion.RetryAfter(err); after > 0 {
		h.Set("Retry-After", strconv.Itoa(int(math.Ceil(after.Seconds()))))
		h.Set("Grpc-Retry-Pushback-Ms", strconv.FormatInt(after.Milliseconds(), 10))
	}
}
