package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/server/storage"
)

const allowNoJournalFlag = "allow-no-journal"

// requireJournal has a command refuse a data directory that a power cut could destroy, before it changes anything.
func requireJournal(cmd *cobra.Command, dir *string) {
	// It lets a replica run on a machine that has no other disk. It is off because every replica on such a disk can lose
	// acknowledged writes in one power cut. Turn it on for data that may be lost. journal/no-journal.md has the cases.
	isAllowed := cmd.Flags().Bool(allowNoJournalFlag, false, "accept ext4 without a journal, on which a power cut can lose acknowledged writes")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *isAllowed || *dir == "" {
			return nil
		}
		if err := storage.CheckJournal(*dir); err != nil {
			return fmt.Errorf("%w. A power cut can lose acknowledged writes there, so nothing has been changed. "+
				"Move the directory to another file system, or unmount this one and run 'tune2fs -O has_journal' on it. "+
				"To accept such a loss, give --%s", err, allowNoJournalFlag)
		}
		return nil
	}
}
