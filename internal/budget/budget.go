// Package budget divides a server's memory among the things that its callers can make it hold (P11).
//
// Each budget is a part of the memory, between two bounds. The lower lets the largest honest call through,
// and the upper is more than any honest load has needed. Files and sessions are not here: they are the same
// at every replica, and so follow the cell's cap. README.md has the sums.
package budget

const (
	kib = 1 << 10
	mib = 1 << 20
	gib = 1 << 30
)

// A Server gives the budgets of one process, in bytes unless they say otherwise.
// The zero Server is for a machine whose memory is not known, and has the upper bounds.
type Server struct {
	memory int // of the process
	proxy  int // the part of that which is for serving clients
}

// Proxy returns the budgets of a proxy that has so much memory.
func Proxy(memory int) Server { return Server{memory, memory} }

// Replica returns the budgets of a replica that has so much memory. Its own proxy gets a quarter.
func Replica(memory int) Server { return Server{memory, memory / 4} }

func part(memory, divisor, least, most int) int {
	if memory == 0 {
		return most
	}
	return min(max(memory/divisor, least), most)
}

// ConnectionBytes is the most that package tls and we hold for a client's connection, beside what is charged to a budget.
// That includes up to 9 KiB of its buffers.
const ConnectionBytes = 22 * kib

// Clients is the number of clients' connections. The lower bound is what a proxy is meant to carry.
func (s Server) Clients() int { return part(s.proxy, 256*kib, 20_000, 1<<20) }

// Beside returns the budgets of the ports while so many clients are connected. Those connections take a large part of a small
// machine, and the ports give way because what they lend can be taken back. Only Strangers, StrangerBuffers and ClientBuffers follow this.
func (s Server) Beside(clients int) Server {
	if s.proxy == 0 {
		return s
	}
	left := max(s.proxy-2*clients*ConnectionBytes, 1) // the ports have about half of the memory, and must make all of the room
	return Server{s.memory / s.proxy * left, left}
}

// Strangers is the number of connections whose callers have yet to prove who they are.
// The fewer there are, the easier it is for one to keep out others at its address, so a replica goes by all its memory.
func (s Server) Strangers() int { return part(s.memory, 512*kib, 1024, 4096) }

// StrangerBuffers is for HTTP callers that show no certificate.
func (s Server) StrangerBuffers() int { return part(s.proxy, 32, 16*mib, 64*mib) }

// ClientBuffers is for clients' half-received frames, unsent replies and HTTP requests.
func (s Server) ClientBuffers() int { return part(s.proxy, 4, 128*mib, gib) }

// Calls is for the requests that a proxy has yet to answer.
func (s Server) Calls() int { return part(s.proxy, 8, 64*mib, 512*mib) }

// CallsReserve is for those that free something or repair the cell, when Calls has no room.
func (s Server) CallsReserve() int { return s.Calls() / 16 }

// HeldAnswers is for the large answers that wait to leave a proxy.
func (s Server) HeldAnswers() int { return part(s.proxy, 12, 64*mib, gib) }

// Contents is for the answers that a proxy keeps, so that they cross from the master only once.
func (s Server) Contents() int { return part(s.proxy, 16, 16*mib, 64*mib) }

// ScannedPages is for the pages of nodes that a proxy keeps for a second, so that all who read one subtree can share them.
func (s Server) ScannedPages() int { return part(s.proxy, 64, 2*mib, 128*mib) }

// Interests is for a proxy's index of what its clients may cache.
func (s Server) Interests() int { return part(s.proxy, 24, 8*mib, gib) }

// ZooKeeperQueue is for the unanswered requests at ZooKeeper's port, and as much again for its unsent events.
func (s Server) ZooKeeperQueue() int { return s.Calls() / 2 }

// ZooKeeperWatches is for that port's watches. One principal's share of it holds as many as the proxy is meant to have cached names.
func (s Server) ZooKeeperWatches() int { return part(s.proxy, 6, 8*mib, 4*gib) }

// ServerBuffers is for a replica's half-received and unsent frames of peers and proxies.
func (s Server) ServerBuffers() int { return part(s.memory, 8, 256*mib, 2*gib) }

// LinkAnswers is the part of ServerBuffers past which a master sends its proxies no more large answers.
func (s Server) LinkAnswers() int { return s.ServerBuffers() / 2 }

// MasterPool is the size of each of the master's pools: for changes, for reads that wait, for reads of its disk, and for feeds' unsent pages.
func (s Server) MasterPool() int { return part(s.memory, 64, 16*mib, 128*mib) }

// MasterReserve is for the changes that free something or set a quota, when their pool has no room.
func (s Server) MasterReserve() int { return s.MasterPool() / 4 }

// RecentContents is for the contents of files that a replica has lately written or read.
func (s Server) RecentContents() int { return part(s.memory, 128, 32*mib, 64*mib) }

// RecentChanges is for the changes that a replica keeps for feeds.
func (s Server) RecentChanges() int { return part(s.memory, 128, 4*mib, 64*mib) }

// Log is for a replica's log, all of which is in memory too. At the upper bound the log's own limits are the lower.
func (s Server) Log() int { return part(s.memory, 7, 128*mib, 4*gib) }
