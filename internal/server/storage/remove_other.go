//go:build !linux

package storage

import "os"

// Only Linux can say whether another program has a file open, so elsewhere none is cut.

func isLastName(os.FileInfo) bool { return false }

func isExt4WithoutJournal(string) bool { return false }

func checkOverlay(string) error { return nil }

func claimNameless(*os.File) int64 { return 0 }

func isClaimed(*os.File) bool { return false }
