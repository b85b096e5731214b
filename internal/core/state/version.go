package state

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// firstVersion is also that of a backup that names no version.
const firstVersion = 1

// Version returns the cell version: the highest that an entry has carried, or 0
// before the first entry. Any rule that differs between releases must look at it,
// and not at which program is running (V1). See internal/version/README.md.
func (s *View) Version() uint32 { return s.meta.version }

// BeginAtLeastAt raises the version of a state that is about to found a cell. A running cell's is raised only by its log.
func (s *State) BeginAtLeastAt(cellVersion uint32) {
	s.meta.verify()
	s.raiseVersion(cellVersion)
	s.meta.reseal()
}

func (s *State) raiseVersion(to uint32) {
	if s.meta.version < listMarkVersion && to >= listMarkVersion {
		s.rereadMarkedLists()
	}
	s.meta.raiseVersion(to)
}

// IsBelowFloor reports whether the state is of a version at which no master may serve.
func (s *View) IsBelowFloor() bool { return version.IsBelowFloor(s.meta.version) }

// VersionToPropose returns the version for a new master's entries. The first
// master of a new cell chooses the newest that it supports.
func (s *View) VersionToPropose() uint32 {
	return cmp.Or(s.meta.version, version.Cell.Newest) // mutant:V1-VersionToPropose
}

// DecodeEntry decodes the data of a log entry for Apply. It fails with
// version.ErrUnsupported unless this program understands all of it (V2).
func DecodeEntry(data []byte) (*pb.Batch, error) { return DecodeEntryIn(&pb.BatchMemory{}, data) }

// DecodeEntryIn is DecodeEntry into memory that can be used again once the entry has been installed.
func DecodeEntryIn(memory *pb.BatchMemory, data []byte) (*pb.Batch, error) {
	b, err := memory.Decode(data)
	if err != nil {
		return nil, fmt.Errorf("%w: it does not decode: %w", version.ErrUnsupported, err)
	}
	if err := version.CheckCell(b.Version); err != nil { // mutant:V2-DecodeEntry
		return nil, err
	}
	if b.HasUnknown() { // mutant:V2-DecodeEntry-2
		return nil, errField
	}
	for _, c := range b.Commands {
		for _, op := range c.Change.GetZk().GetOps() {
			if !op.IsWrite() {
				return nil, fmt.Errorf("%w: it has a ZooKeeper write of the unknown kind %d", version.ErrUnsupported, op.Kind)
			}
		}
		for _, op := range c.Change.GetTxn().GetOps() {
			if _, known := pb.Op_Kind_name[int32(op.Kind)]; !known {
				return nil, fmt.Errorf("%w: it has an operation of the unknown kind %d", version.ErrUnsupported, op.Kind)
			}
		}
	}
	return b, nil
}

var errField = fmt.Errorf("%w: it has an unknown field", version.ErrUnsupported)

type recordValue interface {
	pb.Message
	proto.Message
}

// decode decodes a record's value. An unknown field would be lost at the next save, so it is an error (V2).
func decode(r recordValue, value []byte) error {
	if err := r.UnmarshalVT(value); err != nil {
		return fmt.Errorf("%w: it does not decode: %w", version.ErrUnsupported, err)
	}
	if len(r.ProtoReflect().GetUnknown()) > 0 { // mutant:V2-decode
		return errField
	}
	return nil
}
