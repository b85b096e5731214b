package pb

// The generated decoders allocate each message by itself, and those were a sixth of a busy replica's garbage.
// These give the usual messages memory that is used again, and leave every field's value to the generated code.
// They rest on the rule that decoding merges: a message may be decoded some fields at a time, and into a part that is there already.
// So they give just what UnmarshalVT gives, for any bytes.

import "google.golang.org/protobuf/encoding/protowire"

// The numbers of the fields that lead to those messages.
const (
	changeTxnField           = 2
	txnOpsField              = 1
	batchAddedInterestsField = 3
)

// decodeUplink is Uplink.UnmarshalVT.
func decodeUplink(encoded []byte) (*ReceivedUplink, error) {
	up := newReceivedUplink(countField(encoded, uplinkCallsField))
	free := up.calls
	return up, decodeAround(encoded, uplinkCallsField, up.UnmarshalVT, func(call []byte) error {
		m := &free[0]
		free = free[1:]
		up.Calls = append(up.Calls, &m.call)
		return decodeAround(call, callRequestField, m.call.UnmarshalVT, func(request []byte) error {
			m.call.Request = &m.request
			return m.request.UnmarshalVT(request)
		})
	})
}

// Decode is Batch.UnmarshalVT.
func (bm *BatchMemory) Decode(encoded []byte) (*Batch, error) {
	commands := bm.commands.renew(countField(encoded, batchCommandsField))
	interests := bm.interests.renew(countField(encoded, batchAddedInterestsField))
	b := &Batch{Commands: make([]*Command, 0, len(commands)), AddedInterests: make([]*Interest, 0, len(interests))}
	decodeOthers := func(fields []byte) error {
		return decodeAround(fields, batchAddedInterestsField, b.UnmarshalVT, func(interest []byte) error {
			in := &interests[0]
			interests = interests[1:]
			b.AddedInterests = append(b.AddedInterests, in)
			return in.UnmarshalVT(interest)
		})
	}
	return b, decodeAround(encoded, batchCommandsField, decodeOthers, func(command []byte) error {
		m := &commands[0]
		commands = commands[1:]
		b.Commands = append(b.Commands, &m.command)
		return decodeAround(command, changeField, m.command.UnmarshalVT, func(change []byte) error {
			return decodeChange(change, &m.command.Change, &m.change)
		})
	})
}

// changeMemory has room for the commonest change, a transaction of one operation.
type changeMemory struct {
	change Change
	txn    Txn
	ops    [1]*Op
	op     Op
}

// decodeChange decodes into a field, and uses the memory if that is nil.
func decodeChange(encoded []byte, field **Change, m *changeMemory) error {
	if *field != nil {
		return (*field).UnmarshalVT(encoded)
	}
	*field = &m.change
	return decodeAround(encoded, changeTxnField, m.change.UnmarshalVT, func(txn []byte) error {
		m.change.Txn = &m.txn
		return decodeAround(txn, txnOpsField, m.txn.UnmarshalVT, func(encodedOp []byte) error {
			op := &m.op
			if m.txn.Ops == nil {
				m.txn.Ops = m.ops[:0]
			} else {
				op = &Op{}
			}
			m.txn.Ops = append(m.txn.Ops, op)
			return op.UnmarshalVT(encodedOp)
		})
	})
}

// decodeAround goes through a message in order. It passes each value of one nested message to decodeValue, and the
// runs of other fields to decodeOthers. That also gets all that follows anything unusual, to accept or refuse.
func decodeAround(b []byte, field protowire.Number, decodeOthers, decodeValue func([]byte) error) error {
	wanted := protowire.EncodeTag(field, protowire.BytesType)
	for at := 0; at < len(b); {
		tag, from, to := scanField(b, at)
		if to < 0 {
			break
		}
		if tag != wanted {
			at = to
			continue
		}
		if at > 0 {
			if err := decodeOthers(b[:at]); err != nil {
				return err
			}
		}
		if err := decodeValue(b[from:to]); err != nil {
			return err
		}
		b, at = b[to:], 0
	}
	if len(b) == 0 {
		return nil
	}
	return decodeOthers(b)
}

// countField returns how many values decodeAround would pass to decodeValue.
func countField(b []byte, field protowire.Number) (n int) {
	wanted := protowire.EncodeTag(field, protowire.BytesType)
	for at := 0; 0 <= at && at < len(b); {
		var tag uint64
		if tag, _, at = scanField(b, at); tag == wanted && at >= 0 {
			n++
		}
	}
	return n
}

// scanField returns the tag of the field that begins at an index, and the range of its value. To is negative if it is malformed, or a group.
func scanField(b []byte, at int) (tag uint64, from, to int) {
	tag, from = scanVarint(b, at)
	if from < 0 {
		return 0, 0, -1
	}
	var size uint64
	switch protowire.Type(tag & 7) {
	case protowire.VarintType:
		_, to = scanVarint(b, from)
		return tag, from, to
	case protowire.BytesType:
		size, from = scanVarint(b, from)
	case protowire.Fixed64Type:
		size = 8
	case protowire.Fixed32Type:
		size = 4
	default:
		from = -1
	}
	if from < 0 || size > uint64(len(b)-from) {
		return 0, 0, -1
	}
	return tag, from, from + int(size)
}

// scanVarint returns the number that begins at an index, and the index after it, or -1.
func scanVarint(b []byte, at int) (v uint64, next int) {
	for shift := 0; at < len(b) && shift < 64; shift += 7 {
		c := b[at]
		at++
		if v |= uint64(c&0x7f) << shift; c < 0x80 {
			return v, at
		}
	}
	return 0, -1
}
