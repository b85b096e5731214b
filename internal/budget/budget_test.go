package budget

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func (s Server) forPorts() int {
	const handshake = 100 * kib
	return s.Strangers()*handshake + s.StrangerBuffers() + s.ClientBuffers()
}

// forClients is what they add, once the ports have given way to them.
func (s Server) forClients(connectionBytes int) int {
	return s.Clients()*connectionBytes + s.Beside(s.Clients()).forPorts() - s.forPorts()
}

func (s Server) forProxy() int {
	return s.forPorts() + s.Calls() + s.CallsReserve() + s.HeldAnswers() + s.Contents() + s.Interests()
}

// forReplica counts the links up to where they are sent no answers, and the log up to where writes wait.
func (s Server) forReplica() int {
	filesAndSessions := s.memory / 32 * 15
	return s.forProxy() + s.LinkAnswers()/2*3 + 3*s.MasterPool() + s.MasterReserve() + s.Log()/4*3 + filesAndSessions
}

func TestBudgetsFitTheMachine(t *testing.T) {
	for memory := 512 * mib; memory <= 256*gib; memory += 256 * mib {
		if sum := Proxy(memory).forProxy(); sum > memory/8*7 {
			t.Errorf("a proxy with %d MiB has budgets of %d", memory/mib, sum/mib)
		}
		if sum := Replica(memory).forReplica(); memory >= 4*gib && sum > memory {
			t.Errorf("a replica with %d MiB has budgets of %d", memory/mib, sum/mib)
		}
	}
}

// untrimmedConnectionBytes takes the place of ConnectionBytes outside Linux, where what package tls keeps is neither freed nor charged.
const untrimmedConnectionBytes = 128 * kib

func checkConnections(memory, connectionBytes int) error {
	s := Proxy(memory)
	if sum := s.forProxy() + s.forClients(connectionBytes); sum > memory {
		return fmt.Errorf("a proxy with %d MiB can be made to hold %d", memory/mib, sum/mib)
	}
	return nil
}

func TestConnectionsFitALargeProxy(t *testing.T) {
	for memory := gib; memory <= 256*gib; memory += 128 * mib {
		if err := checkConnections(memory, ConnectionBytes); err != nil {
			t.Error(err)
		}
	}
}

func TestConnectionsFitALargeProxyOutsideLinux(t *testing.T) {
	for memory := 6 * gib; memory <= 256*gib; memory += gib {
		if err := checkConnections(memory, untrimmedConnectionBytes); err != nil {
			t.Error(err)
		}
	}
}

func TestConnectionsFitALargeReplica(t *testing.T) {
	for memory := 4 * gib; memory <= 256*gib; memory += 128 * mib {
		s := Replica(memory)
		if sum := s.forReplica() + s.forClients(ConnectionBytes); sum > memory {
			t.Errorf("a replica with %d MiB can be made to hold %d", memory/mib, sum/mib)
		}
	}
}

func TestConnectionsFitALargeReplicaOutsideLinux(t *testing.T) {
	for memory := 17 * gib; memory <= 256*gib; memory += 512 * mib {
		s := Replica(memory)
		if sum := s.forReplica() + s.forClients(untrimmedConnectionBytes); sum > memory {
			t.Errorf("a replica with %d MiB can be made to hold %d", memory/mib, sum/mib)
		}
	}
}

func TestConnectionsFitASmallProxy(t *testing.T) {
	if err := checkConnections(gib, ConnectionBytes); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueUntrimmedConnectionsDoNotFitASmallProxy(t *testing.T) {
	knownbug.Expect(t, func() error { return checkConnections(4*gib, untrimmedConnectionBytes) })
}

// Sessions have a quarter of the memory, and for some seconds a load takes up to three times what they weigh.
func TestKnownIssueLoadOfASnapshotDoesNotFitAFullReplica(t *testing.T) {
	const memory, sessions = 4 * gib, gib
	knownbug.Expect(t, func() error {
		if sum := Replica(memory).forReplica() + 2*sessions; sum > memory {
			return fmt.Errorf("a replica with %d MiB can be made to hold %d", memory/mib, sum/mib)
		}
		return nil
	})
}
