//go:build linux

package promises

import "testing"

// The proxy is given its cell's id, a replica that is cut off from its peers, and then a stray of another cell.
func TestStrayDoesNotKeepANewProxyFromItsCell(t *testing.T) {
	parallel(t)
	ours, other := startCell(t, cuttable), startCell(t, three)
	kill(other.replicas[1:]...)
	given, stray := ours.replicas[0], other.replicas[0]
	for _, peer := range ours.replicas[1:] {
		ours.net.block(given.host, peer.host)
		ours.net.block(peer.host, given.host)
	}
	for _, r := range []*process{given, stray} {
		r.stop()
		r.start() // so that it has never heard of a master
		eventually(t, r.name+" answers", func() bool { return status(r).Cell != "" })
	}
	proxy := ours.newProcess("p")
	proxy.args = []string{"proxy", "--cell", status(given).CellID + "@" + addrs(given, stray), "--listen", proxy.addr}
	proxy.start()
	command(t, "put", "/f", "x", "--cell", proxy.addr, "--timeout", "10s").exits(t, 0)
	ours.command("get", "/f").exits(t, 0)
}
