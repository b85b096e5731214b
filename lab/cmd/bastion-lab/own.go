//go:build !against

package main

import "github.com/spf13/cobra"

// ownCommands returns those that are made of the product's insides, and so build only with their own commit.
func ownCommands() []*cobra.Command { return []*cobra.Command{simCommand(), tortureCommand()} }
