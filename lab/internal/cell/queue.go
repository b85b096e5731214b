package cell

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A packetQueue is one of netfilter's queues (NFQUEUE). The kernel keeps each
// packet that a rule sends there, tells us its number and size, and goes on with
// it when we give a verdict.
type packetQueue struct {
	socket *os.File
	number uint16
	buffer []byte // belongs to next
}

// These are from linux/netfilter/nfnetlink_queue.h.
const (
	messagePacket, messageVerdict, messageConfig, messageVerdictBatch = 0, 1, 2, 3

	configCommand, configParams, configMaxLength = 1, 2, 3
	configMask, configFlags, flagKeepWhole       = 4, 5, 4
	commandBind, copyPacket                      = 1, 2

	attributeHeader, attributeVerdict, attributePayload = 1, 2, 10
	verdictDrop, verdictAccept                          = 0, 1

	messageHeaderSize = unix.SizeofNlMsghdr + 4 // with the nfgenmsg
)

// maxQueued is how many packets one queue may hold: a second of 3 Gbit/s.
const maxQueued = 1 << 18

func openQueue(number uint16) (*packetQueue, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_NETFILTER)
	if err != nil {
		return nil, err
	}
	q := &packetQueue{socket: os.NewFile(uintptr(fd), "nfqueue"), number: number, buffer: make([]byte, 4096)}
	// Only the machine's root may pass net.core.rmem_max. The reader sees an overflow as a gap in the numbers.
	const backlog = 64 << 20
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, backlog) != nil {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, backlog)
	}
	if err := errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_NETLINK, unix.NETLINK_NO_ENOBUFS, 1), q.bind()); err != nil {
		q.close()
		return nil, err
	}
	return q, nil
}

func (q *packetQueue) bind() error {
	const copied = 4 // as far as the length in the IPv4 header
	err := q.send(messageConfig, unix.NLM_F_ACK, slices.Concat(
		attribute(configCommand, []byte{commandBind, 0, 0, 0}),
		attribute(configParams, []byte{0, 0, 0, copied, copyPacket}),
		attribute(configMaxLength, binary.BigEndian.AppendUint32(nil, maxQueued))))
	if err != nil {
		return err
	}
	if _, err := q.socket.Read(q.buffer); err != nil {
		return err
	}
	if code := int32(binary.NativeEndian.Uint32(q.buffer[unix.SizeofNlMsghdr:])); code != 0 {
		return unix.Errno(-code)
	}
	return nil
}

// split says whether the kernel is to split what TCP sent in one piece, of up to
// 64 KiB, into packets of the MTU. That makes many times as much work.
func (q *packetQueue) split(on bool) error {
	flags := uint32(flagKeepWhole)
	if on {
		flags = 0
	}
	return q.send(messageConfig, 0, slices.Concat(
		attribute(configMask, binary.BigEndian.AppendUint32(nil, flagKeepWhole)),
		attribute(configFlags, binary.BigEndian.AppendUint32(nil, flags))))
}

// next waits for a packet. Their numbers count up from 1.
func (q *packetQueue) next() (id uint32, size int, err error) {
	for {
		n, err := q.socket.Read(q.buffer)
		if err != nil {
			return 0, 0, err
		}
		if binary.NativeEndian.Uint16(q.buffer[4:]) != unix.NFNL_SUBSYS_QUEUE<<8|messagePacket {
			continue // a verdict was refused, since the kernel had dropped its packet
		}
		for rest := q.buffer[messageHeaderSize:n]; len(rest) >= unix.SizeofNlAttr; {
			length, value := int(binary.NativeEndian.Uint16(rest)), rest[unix.SizeofNlAttr:]
			switch binary.NativeEndian.Uint16(rest[2:]) {
			case attributeHeader:
				id = binary.BigEndian.Uint32(value)
			case attributePayload:
				size = int(binary.BigEndian.Uint16(value[2:]))
			}
			rest = rest[min(padded(length), len(rest)):]
		}
		return id, size, nil
	}
}

// drop drops one packet.
func (q *packetQueue) drop(id uint32) error { return q.judge(messageVerdict, verdictDrop, id) }

// deliverThrough delivers a packet, and all that are still queued before it.
func (q *packetQueue) deliverThrough(id uint32) error {
	return q.judge(messageVerdictBatch, verdictAccept, id)
}

func (q *packetQueue) judge(message uint16, verdict, id uint32) error {
	value := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, verdict), id)
	return q.send(message, 0, attribute(attributeVerdict, value))
}

func (q *packetQueue) send(kind, flags uint16, attributes []byte) error {
	message := make([]byte, messageHeaderSize, messageHeaderSize+len(attributes))
	binary.NativeEndian.PutUint32(message, uint32(cap(message)))
	binary.NativeEndian.PutUint16(message[4:], unix.NFNL_SUBSYS_QUEUE<<8|kind)
	binary.NativeEndian.PutUint16(message[6:], unix.NLM_F_REQUEST|flags)
	binary.BigEndian.PutUint16(message[messageHeaderSize-2:], q.number)
	_, err := q.socket.Write(append(message, attributes...))
	return err
}

func (q *packetQueue) close() { _ = q.socket.Close() } // the kernel drops what is still queued

func attribute(kind uint16, value []byte) []byte {
	length := unix.SizeofNlAttr + len(value)
	a := make([]byte, padded(length))
	binary.NativeEndian.PutUint16(a, uint16(length))
	binary.NativeEndian.PutUint16(a[2:], kind)
	copy(a[unix.SizeofNlAttr:], value)
	return a
}

func padded(length int) int { return (length + unix.NLA_ALIGNTO - 1) &^ (unix.NLA_ALIGNTO - 1) }
