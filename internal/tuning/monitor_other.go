//go:build !linux

package tuning

import "context"

func lullMonitor(context.Context) {}
