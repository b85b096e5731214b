//go:build !linux

package tuning

import "context"

func slowSysmon(context.Context) {}
