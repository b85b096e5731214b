package pb

import (
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	batchCommandsField  = 2
	commandRequestField = 2
	changeField         = 4 // of a Command, and of a Request
)

// EncodedCommands is the encoding of a Batch, or what is left of it.
type EncodedCommands []byte

// An EncodedCommand is the encoding of a Command.
type EncodedCommand []byte

// Next takes the first command off. That is empty if there is none.
func (b *EncodedCommands) Next() EncodedCommand {
	var field []byte
	field, *b = cutField(*b, batchCommandsField)
	command, _ := protowire.ConsumeBytes(field[min(1, len(field)):])
	return command
}

// checksumOfIDTag is that of the byte with which a request begins.
var checksumOfIDTag = crc32.ChecksumIEEE(protowire.AppendTag(nil, requestIDField, protowire.VarintType))

// RequestChecksum returns the ComputeChecksum of a request with the command's number and change, from these very bytes.
func (c EncodedCommand) RequestChecksum() (sum uint32) {
	if id, _ := cutField(c, commandRequestField); id != nil {
		sum = crc32.Update(checksumOfIDTag, crc32.IEEETable, id[1:])
	}
	change, _ := cutField(c, changeField)
	return crc32.Update(sum, crc32.IEEETable, change)
}

// cutField returns the first field that has a number, with its tag, and all that follows it. Both are nil if there is none.
func cutField(b []byte, wanted protowire.Number) (field, rest []byte) {
	for {
		number, _, n := protowire.ConsumeField(b)
		if n < 0 {
			return nil, nil
		}
		if number == wanted {
			return b[:n], b[n:]
		}
		b = b[n:]
	}
}
