// Package exp switches among experiments, every four seconds of the wall clock.
package exp

import "time"

// Now returns the experiment that is on.
func Now() int64 { return time.Now().Unix() / 4 % 6 }
