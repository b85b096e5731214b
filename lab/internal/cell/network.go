package cell

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"syscall"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Servers are cut off by a firewall, and the machine's own firewall is not
// ours to touch. So a program that wants to isolate runs itself again in a
// network namespace of its own, which goes away with it. A namespace has its
// own loopback, so nothing else changes.

// networkEnv tells the program why it has been run again.
const (
	networkEnv = "BASTION_LAB_NETWORK"
	toProbe    = "probe"
	toRun      = "run"
)

// ErrNoNetwork means that the machine does not let us cut servers off.
var ErrNoNetwork = errors.New("this machine does not permit a private network namespace with a firewall")

// unusedAddress is in no cell's subnet, so faults can be tried on it.
var unusedAddress = netip.MustParseAddr("127.255.255.254")

// ownNetwork is set once this process is known to be in its own namespace.
var ownNetwork bool

// EnterNetwork must be called first thing by a program that uses
// RerunInOwnNetwork. If this is the rerun, it makes the network ready.
func EnterNetwork() {
	purpose := os.Getenv(networkEnv)
	if purpose == "" {
		return
	}
	ownNetwork = true
	if err := errors.Join(os.Unsetenv(networkEnv), raiseLoopback(), dropPackets(unusedAddress), passPackets(unusedAddress)); err != nil {
		fmt.Fprint(os.Stderr, err)
		os.Exit(1)
	}
	if purpose == toProbe {
		os.Exit(0)
	}
}

// InOwnNetwork reports whether this process is the rerun.
func InOwnNetwork() bool { return ownNetwork }

// RerunInOwnNetwork runs this program again, with the same arguments, in a new
// network namespace, and returns its exit status. The end of ctx asks it to stop.
func RerunInOwnNetwork(ctx context.Context) (status int, err error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	probe := Command([]string{self})
	probe.Env = append(os.Environ(), networkEnv+"="+toProbe)
	newNamespace(probe.SysProcAttr)
	if out, err := probe.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%w (%w %s)", ErrNoNetwork, err, out)
	}

	cmd := Command(append([]string{self}, os.Args[1:]...))
	cmd.Env = append(os.Environ(), networkEnv+"="+toRun)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	newNamespace(cmd.SysProcAttr)
	// It has files to remove, so it is asked to stop, and may use the terminal.
	cmd.SysProcAttr.Pdeathsig, cmd.SysProcAttr.Setpgid = syscall.SIGTERM, false
	exited, err := Spawn(cmd, nil)
	if err != nil {
		return 0, err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(syscall.SIGTERM) })()
	if err := <-exited; !cmd.ProcessState.Exited() {
		return 0, err
	}
	return cmd.ProcessState.ExitCode(), nil
}

func newNamespace(attr *syscall.SysProcAttr) {
	attr.Cloneflags = unix.CLONE_NEWNET
	if os.Geteuid() != 0 {
		attr.Cloneflags |= unix.CLONE_NEWUSER
		attr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
}

func raiseLoopback() error {
	return configureLoopback(unix.SIOCSIFFLAGS, func(lo *unix.Ifreq) { lo.SetUint16(unix.IFF_UP) })
}

// The largest packet on a usual network, and on loopback as Linux sets it up.
const ethernetMTU, loopbackMTU = 1500, 65536

func setMTU(mtu uint32) error {
	return configureLoopback(unix.SIOCSIFMTU, func(lo *unix.Ifreq) { lo.SetUint32(mtu) })
}

func configureLoopback(request uint, fill func(*unix.Ifreq)) error {
	if !ownNetwork {
		return errors.New("loopback can be changed only inside the lab's own network namespace")
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	lo, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	fill(lo)
	return unix.IoctlIfreq(fd, request, lo)
}

func tableFor(ip netip.Addr) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "isolate-" + ip.String()}
}

// dropPackets drops them as they arrive: a drop on the way out would tell the sender.
func dropPackets(ip netip.Addr) error {
	if !ownNetwork {
		return errors.New("servers can be cut off only inside the lab's own network namespace")
	}
	var firewall nftables.Conn
	table := firewall.AddTable(tableFor(ip))
	chain := firewall.AddChain(&nftables.Chain{
		Table: table, Name: "input", Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter,
	})
	for _, offset := range []uint32{sourceOffset, destinationOffset} {
		firewall.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: append(matchAddress(offset, expr.CmpOpEq, ip), &expr.Verdict{Kind: expr.VerdictDrop})})
	}
	return firewall.Flush()
}

// groupOf returns the group, under Config.OwnGroups, of the server at an address.
func groupOf(ip netip.Addr) uint32 {
	const unused = 60_000 // and up, by Debian's policy
	return unused + uint32(ip.As4()[3])
}

// dropGroupsPackets adds to dropPackets all that the server's group sends. Only
// on the way out is the sender known; TCP takes the drop for a loss.
func dropGroupsPackets(ip netip.Addr) error {
	var firewall nftables.Conn
	table := tableFor(ip)
	chain := firewall.AddChain(&nftables.Chain{
		Table: table, Name: "output", Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityFilter,
	})
	firewall.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Register: 1, Key: expr.MetaKeySKGID},
		&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: binary.NativeEndian.AppendUint32(nil, groupOf(ip))},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	return firewall.Flush()
}

func passPackets(ip netip.Addr) error {
	var firewall nftables.Conn
	firewall.DelTable(tableFor(ip))
	return firewall.Flush()
}
