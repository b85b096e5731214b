// Package etcd runs etcd, and drives it as its recipes do: a lease for each
// session, a queue of keys for each lock, and transactions for conditions.
package etcd

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const (
	defaultElectionTimeout = time.Second
	operatorTimeout        = 5 * time.Second
	// founderMark tells a founder's empty disk from one that has been wiped.
	founderMark = "founder"
	// Ports above the clients'.
	raftPort, httpPort = 1, 2
)

// System is etcd.
type System struct {
	peer.Base
	// Server is a command that passes its further arguments to Serve.
	Server []string
	// Tuned gives etcd Bastion's election timeout, which took its worst second's p99 from 1,627 ms to 429. It is off because
	// etcd does not ship so. Turn it on to compare designs and not defaults. See journal/peers.md,
	// and journal/runs/comparison for those figures.
	Tuned bool
}

func (sys System) electionTimeout() time.Duration {
	if sys.Tuned {
		return peer.TunedTimeout
	}
	return defaultElectionTimeout
}

// Traits implements system.System.
func (System) Traits() system.Traits {
	return system.Traits{Peer: true, Allowances: check.Allowances{LaggingReads: true, QueuedLocks: true}}
}

// Found implements cell.Commands.
func (System) Found(self cell.Node, _ []cell.Node) []string {
	return []string{"mkdir", "-p", filepath.Join(self.Data, founderMark)}
}

func url(node cell.Node, port uint16) string { return "http://" + peer.Port(node, port).String() }

// Serve implements cell.Commands.
func (sys System) Serve(self cell.Node, replicas []cell.Node) []string {
	var members, others []string
	for _, r := range replicas {
		members = append(members, r.Name+"="+url(r, raftPort))
		if r != self {
			others = append(others, r.Addr.String())
		}
	}
	return slices.Concat(sys.Server, []string{
		self.Data, self.Addr.String(), strings.Join(others, ","),
		"--name", self.Name, "--data-dir", store(self.Data), "--initial-cluster", strings.Join(members, ","),
		"--listen-client-urls", url(self, 0), "--advertise-client-urls", url(self, 0), "--listen-client-http-urls", url(self, httpPort),
		"--listen-peer-urls", url(self, raftPort), "--initial-advertise-peer-urls", url(self, raftPort),
		"--election-timeout", fmt.Sprint(sys.electionTimeout().Milliseconds()),
		"--heartbeat-interval", fmt.Sprint(sys.electionTimeout().Milliseconds() / 10),
		"--quota-backend-bytes", fmt.Sprint(int64(8 << 30)), "--auto-compaction-retention", "5m", "--log-level", "error",
	})
}

func store(data string) string { return filepath.Join(data, "etcd") }

// Serve is the etcd program, with the given flags, and does not return unless
// it cannot start. It also does what an operator must for a wiped member.
func Serve(data, addr string, others, flags []string) error {
	self, err := netip.ParseAddrPort(addr)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(data, founderMark)); err != nil && !wal.Exist(datadir.ToWALDir(store(data))) {
		for i := 0; ; i++ {
			err := replaceMember(others[i%len(others)], url(cell.Node{Addr: self}, raftPort))
			if err == nil {
				break
			}
			fmt.Fprintln(os.Stderr, "replacing the member:", err)
			time.Sleep(time.Second / 2)
		}
		for _, other := range others {
			catchUp(other) // etcd asks one of them who the members are, and exits if that one is behind
		}
		flags = append(flags, "--initial-cluster-state", "existing")
	}
	etcdmain.Main(append([]string{"etcd"}, flags...))
	return nil
}

// replaceMember removes the member at a URL, and adds a new one there.
func replaceMember(through, raftURL string) error {
	conn, err := connect(through)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), operatorTimeout)
	defer cancel()
	cluster := pb.NewClusterClient(conn)
	list, err := cluster.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	if err != nil {
		return err
	}
	for _, m := range list.Members {
		if slices.Contains(m.PeerURLs, raftURL) {
			if _, err := cluster.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: m.ID}); err != nil {
				return err
			}
		}
	}
	_, err = cluster.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{raftURL}})
	return err
}

// catchUp waits until a member has applied all that is committed, unless it is down.
func catchUp(member string) {
	conn, err := connect(member)
	if err != nil {
		return
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), operatorTimeout)
	defer cancel()
	_, _ = pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
}

func connect(addr string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+addr, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())...)
}

// Master implements system.System.
func (System) Master(ctx context.Context, addr string) (string, uint64, error) {
	conn, err := connect(addr)
	if err != nil {
		return "", 0, err
	}
	defer conn.Close()
	status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	if err != nil || status.Leader != status.Header.MemberId {
		return "", 0, err
	}
	return addr, status.RaftTerm, nil
}
