package replica

import "github.com/tallowmere/bastion/internal/pb"

// zkProxyProtocol is the first version of the proxy protocol whose proxies keep ordinary clients from making ZooKeeper's calls.
const zkProxyProtocol = 4

// voidZKCalls empties those in a batch of an older proxy's, so that the master refuses them. To hang up would strike its other clients.
func voidZKCalls(up *pb.Uplink) {
	for _, call := range up.GetCalls() {
		if call.Request.IsZK() { // mutant:Z-voidZKCalls
			call.Request = &pb.Request{Id: call.Request.Id}
		}
	}
}
