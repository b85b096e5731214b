//go:build !linux

package main

import "context"

func lullMonitor(context.Context) {}
