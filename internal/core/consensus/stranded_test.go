package consensus

import (
	"testing"
)

// leaveWitness restarts r's process with a new witness. If knows, the run is told that the old one could not be erased.
func (r *replica) leaveWitness(knows bool) {
	r.kill()
	r.memory, r.disk.log.LeftWitness = nil, knows
	r.start()
	r.disk.log.LeftWitness = false
}

// electsBesideALeftWitness has one replica leave its witness while a second is copied. Those two and the master are
// every voter. It reports whether they elect, which the first one's old proof and the second's original could then do again.
func electsBesideALeftWitness(t *testing.T, knows bool) bool {
	c, master, rest := servingCell(t, 3)
	c.split(rest[1])
	duplicate := c.addNamesake(rest[1], rest[1].disk)
	c.split(rest[1])
	c.restartProcess(master)
	rest[0].leaveWitness(knows)
	duplicate.start()
	return c.within(10*timeout, leads(master, rest[0], duplicate))
}

func TestStrandedReplicaHelpsNoElection(t *testing.T) {
	if electsBesideALeftWitness(t, true) {
		t.Error("it helped to elect a master while its old proof stood")
	}
}

func TestStrandedReplicaHelpsNoCommit(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.split(master)
	rest[0].leaveWitness(true)
	rest[1].restartWith(rest[1].disk)
	c.heal()
	before := c.lastData
	master.propose()
	c.never("it helped to commit", func() bool { return c.lastData > before })
	master.awaitDetail(rest[0].name + " started away from a witness")
	c.check(rest[0].node.Vouch(rest[0].clock()))
	c.settle()
}

func TestStrandedReplicaIsAdmittedByTheOthers(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	rest[0].leaveWitness(true)
	c.settle()
	rest[1].crash()
	c.write(master, 1)
}

func TestSoleReplicaIsNeverStranded(t *testing.T) {
	c, r, _ := servingCell(t, 1)
	r.leaveWitness(true)
	c.settle()
}

// To start the replica that is down risks nothing, so status must not offer only a vouch.
func TestStatusNamesTheMissingVoterThatWouldSpareAVouch(t *testing.T) {
	for _, requireProof := range []bool{false, true} {
		c, master, rest := servingCell(t, 3)
		if requireProof {
			c, master, rest = servingCell(t, 3, requiringProof)
		}
		rest[0].kill()
		rest[1].leaveWitness(!requireProof)
		master.awaitDetail("bastion vouch")
		c.run(5 * timeout)
		master.awaitDetail("waiting for " + rest[0].name)
		rest[0].start()
		c.settle()
	}
}
