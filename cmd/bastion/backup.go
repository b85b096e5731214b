package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
)

func describeBackup(file string, s admin.Summary) string {
	return fmt.Sprintf("%s: cell %s, incarnation %d, revision %d: %d nodes, %d bytes\n",
		file, cmp.Or(s.Cell, "unknown"), s.Incarnation, s.Revision, s.Nodes, s.Bytes)
}

func (out *printer) printSummary(file string, s admin.Summary, next string) error {
	return out.print(s, describeBackup(file, s)+next)
}

// printBeside is print for the result of writing a backup, which may have taken standard output.
func (out *printer) printBeside(file string, v any, text string) error {
	if file == admin.Standard {
		return out.printTo(os.Stderr, v, text)
	}
	return out.print(v, text)
}

func (g *globals) backup() *cobra.Command {
	var dir string
	var upTo uint64
	var skipsDamage bool
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save everything that the cell has acknowledged, or what one stopped replica holds",
		Long: `Save everything that the cell has acknowledged so far, while it goes on serving.

FILE appears whole and verified, or not at all. --timeout bounds the wait for the first byte.
A FILE of - is standard output; what was written there is a whole backup only if the exit status is 0.

With --data it needs no cell. It reads the directory of a stopped replica, or a copy in that
directory's quarantine folder, and changes nothing there. It takes what it can from a damaged log.
One replica may lack acknowledged writes, and may hold some that were never acknowledged. So do
this on every replica, and restore the backup with the highest term, and of those the highest index.`,
		Example: "  bastion backup prod.backup\n  bastion backup - | gzip >prod.backup.gz\n  bastion backup --data /var/lib/bastion r1.backup",
		Args:    argCount(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			fromDisk, limited := cmd.Flags().Changed("data"), cmd.Flags().Changed("up-to")
			switch {
			case args[0] == admin.Standard && term.IsTerminal(int(os.Stdout.Fd())):
				return errors.New("a backup is not text; name a file, or redirect standard output")
			case limited && (!fromDisk || upTo == 0):
				return errors.New("--up-to needs --data, and an index above 0")
			case skipsDamage && limited:
				return errors.New("--without-damaged-files cannot go with --up-to")
			case fromDisk:
				return g.backUpDirectory(dir, upTo, skipsDamage, args[0])
			}
			return g.backUpCell(skipsDamage, args[0])
		},
	}
	cmd.Flags().StringVar(&dir, "data", "", "read this stopped replica's data `directory`, and not the cell")
	cmd.Flags().Uint64Var(&upTo, "up-to", 0, "with --data, apply no log entry after this `index`")
	// This saves the other files of a store that has lost some contents. It is off because another replica's copy, or an older
	// backup, may be whole. Use it when none is. See journal/bugs/lost-contents-cost-a-cell-of-one-its-other-files.md.
	cmd.Flags().BoolVar(&skipsDamage, "without-damaged-files", false, "leave out the files whose contents are damaged, and name them")
	return cmd
}

func (g *globals) backUpCell(skipsDamage bool, file string) error {
	return g.conn.operate(func(start context.Context, cell admin.Cell) error {
		summary, err := withProgress(func(p admin.Progress) (admin.Summary, error) {
			cell.Progress = p
			if skipsDamage {
				return cell.BackupSoundFiles(untilStopped(), start, file)
			}
			return cell.Backup(untilStopped(), start, file)
		})
		if errors.Is(err, bastion.ErrDamaged) {
			return fmt.Errorf("%w; --without-damaged-files saves the other files", err)
		} else if err != nil {
			return err
		}
		text := describeBackup(file, summary)
		for _, line := range describeLeftOut(summary) {
			text += line + "\n"
		}
		return g.out.printBeside(file, summary, text)
	})
}

func (g *globals) backUpDirectory(dir string, upTo uint64, skipsDamage bool, file string) error {
	s, err := withProgress(func(p admin.Progress) (admin.Salvaged, error) {
		if skipsDamage {
			return admin.SalvageSoundFiles(untilStopped(), dir, file, p)
		}
		return admin.Salvage(untilStopped(), dir, upTo, file, p)
	})
	if bad, ok := errors.AsType[*admin.EntryError](err); ok {
		return fmt.Errorf("%w; to save what came before the fault, add --up-to %d", err, bad.UpTo)
	} else if (errors.Is(err, storage.ErrDamaged) || errors.Is(err, bastion.ErrDamaged)) && !skipsDamage {
		return fmt.Errorf("%w; if no copy is whole, --without-damaged-files may save the other files", err)
	} else if err != nil {
		return err
	}
	return g.out.printBeside(file, s, describeBackup(file, s.Summary)+describeSalvage(s, upTo))
}

func describeLeftOut(s admin.Summary) (lines []string) {
	for _, f := range s.LeftOut {
		effect := "The backup does not have it"
		if f.IsEmptied {
			effect = "The backup keeps it and its ACL, with no data"
		}
		lines = append(lines, fmt.Sprintf("LEFT OUT: %q has lost its contents. %s.", f.Path, effect))
	}
	return lines
}

// describeSalvage says how far a backup from one replica goes, and what it may lack.
func describeSalvage(s admin.Salvaged, upTo uint64) string {
	lines := []string{fmt.Sprintf("It is from replica %s, and ends at term %d, index %d.", cmp.Or(s.Replica, "unknown"), s.Term, s.Index)}
	if s.CellID != "" {
		lines = append(lines, fmt.Sprintf("The cell's id is %s. Compare it only with backups that have the same id.", s.CellID))
	}
	lines = append(lines, s.Warnings...)
	lines = append(lines, describeLeftOut(s.Summary)...)
	if s.LogIndex > s.Index {
		why := "do not certainly follow from it, since part of the log is lost"
		if s.Index == upTo {
			why = "were left out by --up-to"
		}
		lines = append(lines, fmt.Sprintf("MISSING: log entries %d to %d %s. They may hold acknowledged writes.", s.Index+1, s.LogIndex, why))
	}
	lines = append(lines, "Acknowledged writes that had not reached this replica's disk are missing. Back up the other replicas "+
		"too, and restore the backup with the highest term, and of those the highest index.")
	if s.Index > s.CommittedIndex {
		lines = append(lines, fmt.Sprintf("Log entries %d to %d are included, though this disk does not say which were committed. "+
			"The last of them may hold writes that were never acknowledged.", s.CommittedIndex+1, s.Index))
	}
	for _, dir := range s.SetAside {
		lines = append(lines, fmt.Sprintf("This replica set data aside in %s, which may go further. Back that up too.", dir))
	}
	return strings.Join(lines, "\n") + "\n"
}

func (g *globals) verify() *cobra.Command {
	return &cobra.Command{
		Use:     "verify FILE",
		Short:   "Check that a backup can be restored; needs no cell",
		Example: "  bastion verify prod.backup\n  gunzip <prod.backup.gz | bastion verify -",
		Args:    argCount(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			summary, err := withProgress(func(p admin.Progress) (admin.Summary, error) { return admin.Verify(args[0], p) })
			if errors.Is(err, storage.ErrBadSnapshot) {
				return exitError{exitNo, err}
			} else if err != nil {
				return err
			}
			return g.out.printSummary(args[0], summary, "")
		},
	}
}

// Neither is a safe default. A rehearsal that replaced would halt production, and a recovery that copied would leave its clients behind.
var errReplaceOrCopy = errors.New(`give one of --replace and --as-copy, and not both:
  --replace  takes the place of the backup's cell, which must have stopped for good, and halts that if it returns
  --as-copy  makes a separate cell, as for a rehearsal, and leaves the backup's cell alone`)

func (g *globals) restore() *cobra.Command {
	var cfg replica.Config
	var how admin.Restoration
	var asCopy bool
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Like init, for a new cell that begins with a backup's files",
		Long: `Like init, for a new cell that begins with a backup's files.

Say which you mean:

  --replace  The new cell takes the old one's place. The old id leads to it, and it halts old
             replicas that return. Stop the old cell for good first: this refuses while one of the
             backup's members answers, or that cell serves at --cell. In TLS, give it the replica's
             --certs, so that it can tell them from new replicas at the same addresses.
  --as-copy  The new cell is a separate one, as for a rehearsal. The old one is left alone.

Run this on each new replica, with the same file,
incarnation and members, and a cell name that has not been used before. A FILE of - is standard
input, which is first copied to a temporary file in TMPDIR.

The incarnation makes every new sequencer and generation higher than any issued before. It must
be above that of the backup and of every earlier restore, which only you can know; keep a record.
It is refused if a stopped replica's directory beside --data shows one as high, for a cell whose
name differs from the old or the new only in a number at its end.

Files may take a quarter of a replica's disk, less whatever else is on it, such as the old cell's
data. This refuses a disk on which the cell would start too far over that cap to make a lock.
With --over-cap it restores even so, and the cap follows as soon as you make room.

No session, lock or ephemeral file survives. The new cell serves reads at once, but waits out the
longest leases that the old cell could have granted: writes wait 8 seconds, and locks 3 minutes.
'bastion status' shows how much is left.`,
		Example: "  bastion restore prod.backup --replace --incarnation 1 " + strings.Replace(exampleIdentity, "prod", "prod.1", 1),
		Args:    argCount(1, 1),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			if how.Replace == asCopy {
				return errReplaceOrCopy
			}
			cfg.Logger = g.out.logger()
			if how.Credentials, err = g.conn.credentials(); err != nil {
				return err
			}
			if g.conn.cell != "" {
				cell, err := address.ParseCell(g.conn.cell)
				if err != nil {
					return err
				}
				how.CellAddrs = cell.Addrs
			}
			summary, err := withProgress(func(p admin.Progress) (admin.Summary, error) { return admin.Restore(args[0], how, cfg, p) })
			if err != nil {
				return err
			}
			return g.out.printSummary(args[0], summary, fmt.Sprintf("%s is ready for replica %s of cell %s; run 'bastion serve'\n", cfg.Dir, cfg.Name, cfg.Cell))
		},
	}
	identityFlags(cmd, &cfg)
	foundingFlags(cmd, &cfg)
	cmd.Flags().Uint64Var(&how.Incarnation, "incarnation", 0, "a `number` above that of the backup and of every earlier restore")
	cmd.Flags().BoolVar(&how.Replace, "replace", false, "take the place of the backup's cell, which must have stopped for good: its id leads to the new one, which halts it if it returns")
	cmd.Flags().BoolVar(&asCopy, "as-copy", false, "make a separate cell, as for a rehearsal: the old one may go on serving, and its id does not lead to the copy")
	cmd.Flags().BoolVar(&how.OverCap, "over-cap", false, "restore even if the disk is so small that the cell can make no file or lock until it has more room")
	require(cmd, "incarnation")
	return cmd
}
