package replica

import (
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// openWitness gives the disk, which is locked, its witness. If there can be no
// witness file, the witness dies with the process, and the next start is unproven.
func (d *disk) openWitness(cfg Config) {
	d.witness = consensus.NewWitness(new(consensus.PrivateMemory))
	file, err := storage.OpenWitness(cfg.WitnessDir, cfg.Dir, consensus.WitnessWords)
	if err != nil {
		d.logger.Warn("this replica has no witness, so a restart of its process will count as a restart of its machine; "+
			"give --witness-dir a directory of its own in a tmpfs", "error", err)
		return
	}
	d.witnessFile = file
	if !cfg.standby { // whose empty disk would erase the real one's proof
		d.witness = consensus.NewWitness(file)
	}
}

func (d *disk) closeWitness() error {
	if d.witnessFile == nil {
		return nil
	}
	return d.witnessFile.Close()
}

// HasWitness reports whether a process that follows this one could inherit its proof.
func (r *Replica) HasWitness() bool { return r.disk.witnessFile != nil }
