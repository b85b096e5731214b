package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const knowsOwners = true

// These three are inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg, of sock_diag(7).

type socketID struct {
	Ends      socketEnds
	Interface uint32
	Cookie    [2]uint32
}

type socketRequest struct {
	Family, Protocol uint8
	_                [2]uint8
	States           uint32
	ID               socketID
}

type socketInfo struct {
	Family uint8
	_      [3]uint8
	ID     socketID
	_      [3]uint32
	User   uint32
	Inode  uint32
}

// socketEnds are in the network's order of bytes.
type socketEnds struct {
	OwnPort, PeerPort [2]byte
	Own, Peer         [16]byte
}

var errHungUp = errors.New("it has closed its socket")

// ownerOf returns the user who made this machine's socket that is connected from one address to the other.
func ownerOf(from, to netip.AddrPort) (uint32, error) {
	const all = ^uint32(0)
	request := socketRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: all, ID: socketID{Cookie: [2]uint32{all, all}}}
	if from.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	ends := &request.ID.Ends
	binary.BigEndian.PutUint16(ends.OwnPort[:], from.Port())
	binary.BigEndian.PutUint16(ends.PeerPort[:], to.Port())
	copy(ends.Own[:], from.Addr().Unmap().AsSlice())
	copy(ends.Peer[:], to.Addr().Unmap().AsSlice())

	info, err := askKernel(request)
	// If the socket has gone the kernel gives one that listens at its port, which has no peer.
	// One that has been closed and still lingers has no inode, and is said to be root's.
	if errors.Is(err, unix.ENOENT) || err == nil && (info.ID.Ends.PeerPort != ends.PeerPort || info.Inode == 0) { // mutant:agent-ownerOf
		return 0, errHungUp
	}
	return info.User, err
}

func askKernel(request socketRequest) (info socketInfo, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return info, os.NewSyscallError("socket", err)
	}
	defer unix.Close(fd)
	header := unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	message, _ := binary.Append(nil, binary.NativeEndian, header) // both have a fixed size
	message, _ = binary.Append(message, binary.NativeEndian, request)
	if err := unix.Sendto(fd, message, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return info, os.NewSyscallError("sendto", err)
	}
	reply := make([]byte, 1<<10)
	n, _, err := unix.Recvfrom(fd, reply, unix.MSG_DONTWAIT) // the kernel answered within the send
	if err != nil {
		return info, os.NewSyscallError("recvfrom", err)
	}
	replies, err := syscall.ParseNetlinkMessage(reply[:n])
	switch {
	case err != nil || len(replies) == 0:
		return info, errors.New("the kernel's answer is malformed")
	case replies[0].Header.Type == unix.NLMSG_ERROR:
		return info, unix.Errno(-int32(binary.NativeEndian.Uint32(replies[0].Data)))
	}
	err = binary.Read(bytes.NewReader(replies[0].Data), binary.NativeEndian, &info)
	return info, err
}
