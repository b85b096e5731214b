package bastion

import (
	"fmt"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A pastSeen is what a client has seen of its cell, in this session and in those that it was redialled from.
// Servers refuse the client if the cell has since gone back in time (R2).
type pastSeen struct {
	revision *wire.Seen
	refusal  atomic.Pointer[pb.Error] // the last such refusal, or of its credentials, unless the session has since been renewed
	replaced atomic.Pointer[error]    // set for good once the cell's restoration has been found serving
}

// explain adds the refusal, if there is one, to an error, which may be nil.
func (p *pastSeen) explain(err error) error {
	if why := p.replaced.Load(); err != nil && why != nil {
		return fmt.Errorf("%w (%v)", err, *why) //nolint:errorlint // only the first gives the kind
	}
	if refusal := p.refusal.Load(); err != nil && refusal != nil {
		return fmt.Errorf("%w (%s)", err, refusal.Message)
	}
	return err
}
