package recipe

import (
	"context"
	"time"
)

// Patient returns a context that ends with ctx, and whose changes wait their turn in an overload.
// Those with a near deadline may be shed, and so may those with none. So it claims a distant one.
func Patient(ctx context.Context) context.Context { return patient{ctx} }

type patient struct{ context.Context }

func (patient) Deadline() (time.Time, bool) { return time.Now().Add(time.Hour), true }
