package pb

// Every follower decodes every entry, and most of that time went on allocating five objects for each write, and one for each interest.
// So those come from one allocation for the entry. The generated code still decodes all their fields.

import "google.golang.org/protobuf/encoding/protowire"

const (
	addedInterestsField   = 3 // of a Batch
	removedInterestsField = 4
	txnField              = 2 // of a Change
	opsField              = 1 // of a Txn
)

// A commandRoom has all the messages of a command with one operation.
type commandRoom struct {
	command Command
	change  Change
	txn     Txn
	ops     [1]*Op
	op      Op
}

// DecodeBatch gives what UnmarshalVT does. A pointer to any of the batch's commands, changes, operations or interests keeps them all in memory.
func DecodeBatch(data []byte) (*Batch, error) {
	var counts [removedInterestsField + 1]int
	for rest := data; len(rest) > 0; {
		var number protowire.Number
		if _, number, _, rest = cutMessage(rest, batchCommandsField, removedInterestsField); number != 0 {
			counts[number]++
		}
	}
	b := &Batch{
		Commands:         roomFor[Command](counts[batchCommandsField]),
		AddedInterests:   roomFor[Interest](counts[addedInterestsField]),
		RemovedInterests: roomFor[Interest](counts[removedInterestsField]),
	}
	commands := make([]commandRoom, counts[batchCommandsField])
	interests := make([]Interest, counts[addedInterestsField]+counts[removedInterestsField])
	return b, decodeAround(b, data, batchCommandsField, removedInterestsField, func(number protowire.Number, inner []byte) error {
		if number == batchCommandsField {
			room := &commands[0]
			commands = commands[1:]
			b.Commands = append(b.Commands, &room.command)
			return room.decodeCommand(inner)
		}
		in := &interests[0]
		interests = interests[1:]
		if number == addedInterestsField {
			b.AddedInterests = append(b.AddedInterests, in)
		} else {
			b.RemovedInterests = append(b.RemovedInterests, in)
		}
		return in.UnmarshalVT(inner)
	})
}

func roomFor[M any](count int) []*M {
	if count == 0 {
		return nil
	}
	return make([]*M, 0, count)
}

func (r *commandRoom) decodeCommand(data []byte) error {
	return decodeAround(&r.command, data, changeField, changeField, func(_ protowire.Number, inner []byte) error {
		r.command.Change = &r.change
		return decodeAround(&r.change, inner, txnField, txnField, r.decodeTxn)
	})
}

func (r *commandRoom) decodeTxn(_ protowire.Number, data []byte) error {
	r.change.Txn = &r.txn
	return decodeAround(&r.txn, data, opsField, opsField, func(_ protowire.Number, inner []byte) error {
		if r.txn.Ops == nil {
			r.txn.Ops = append(r.ops[:0], &r.op)
		} else {
			r.txn.Ops = append(r.txn.Ops, &Op{})
		}
		return r.txn.Ops[len(r.txn.Ops)-1].UnmarshalVT(inner)
	})
}

// decodeAround decodes into a message all its fields but the messages in a range of numbers, which it passes on.
func decodeAround(m Message, data []byte, first, last protowire.Number, visit func(protowire.Number, []byte) error) error {
	for len(data) > 0 {
		before, number, inner, rest := cutMessage(data, first, last)
		if len(before) > 0 {
			if err := m.UnmarshalVT(before); err != nil {
				return err
			}
		}
		if number != 0 {
			if err := visit(number, inner); err != nil {
				return err
			}
		}
		data = rest
	}
	return nil
}

// cutMessage finds the first message in a range of numbers. If there is none, or something before it is malformed, all is before.
func cutMessage(data []byte, first, last protowire.Number) (before []byte, number protowire.Number, inner, rest []byte) {
	for rest = data; len(rest) > 0; {
		number, kind, tagLen := protowire.ConsumeTag(rest)
		if tagLen < 0 {
			break
		}
		valueLen := protowire.ConsumeFieldValue(number, kind, rest[tagLen:])
		if valueLen < 0 {
			break
		}
		if kind == protowire.BytesType && first <= number && number <= last {
			inner, _ = protowire.ConsumeBytes(rest[tagLen:])
			return data[:len(data)-len(rest)], number, inner, rest[tagLen+valueLen:]
		}
		rest = rest[tagLen+valueLen:]
	}
	return data, 0, nil, nil
}
