package zookeeper

import (
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/net/fair"
)

// banner has the form that programs parse. Its version is that of the protocol that is spoken.
const banner = "3.8.0-bastion, built on 01/01/1970 00:00 UTC"

// figures are what the four-letter commands report.
type figures struct {
	zk.Stats
	received, sent int // packets
}

// answerCommand answers one of ZooKeeper's four-letter commands.
func (p *port) answerCommand(nc net.Conn, word string) {
	_, _ = io.WriteString(nc, p.command(word, nc.LocalAddr())) // the caller may have gone
	// To close with a newline unread would reset the connection, and lose the answer.
	if half, ok := nc.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	} else if half, ok := fair.ConnOf(nc).NetConn().(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	_, _ = io.Copy(io.Discard, nc) // a stranger's bytes and time are bounded
}

func (p *port) command(word string, at net.Addr) string {
	f := p.figures.Load()
	switch word {
	case "ruok":
		return "imok"
	case "envi":
		return "Environment:\nzookeeper.version=" + banner + "\n"
	case "isro":
		return p.ifServing("rw", "null")
	case "conf":
		_, number, _ := net.SplitHostPort(at.String())
		return "clientPort=" + number + "\n"
	case "srvr":
		return p.ifServing("Zookeeper version: "+banner+"\n"+f.summary(), notServing)
	case "stat":
		return p.ifServing("Zookeeper version: "+banner+"\nClients:\n\n"+f.summary(), notServing)
	case "mntr":
		return p.ifServing(f.monitor(time.Since(p.startedAt)), notServing)
	}
	return fmt.Sprintf("%q is not executed because it is not in the whitelist. This port speaks ZooKeeper's protocol, and its commands conf, envi, isro, mntr, ruok, srvr and stat.\n", word)
}

const notServing = "This ZooKeeper instance is not currently serving requests\n"

func (p *port) ifServing(answer, otherwise string) string {
	if p.Server.Ready() != nil {
		return otherwise
	}
	return answer
}

// summary gives zero for latencies and nodes, which are not known here, because parsers need those lines.
func (f *figures) summary() string {
	return fmt.Sprintf("Latency min/avg/max: 0/0.0/0\nReceived: %d\nSent: %d\nConnections: %d\nOutstanding: %d\nZxid: %#x\nMode: standalone\nNode count: 0\n",
		f.received, f.sent, f.Connections, f.Outstanding, f.Zxid)
}

func (f *figures) monitor(uptime time.Duration) string {
	return fmt.Sprintf("zk_version\t%s\nzk_server_state\tstandalone\nzk_uptime\t%d\nzk_packets_received\t%d\nzk_packets_sent\t%d\n"+
		"zk_num_alive_connections\t%d\nzk_outstanding_requests\t%d\nzk_watch_count\t%d\n",
		banner, uptime.Milliseconds(), f.received, f.sent, f.Connections, f.Outstanding, f.Watches)
}
