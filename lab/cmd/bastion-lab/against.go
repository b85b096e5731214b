//go:build against

package main

import "github.com/spf13/cobra"

// ownCommands returns none to a lab that build-against.sh has made.
func ownCommands() []*cobra.Command { return nil }
