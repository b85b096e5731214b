// Package pb holds the messages generated from the schema in proto/, with the
// rules that both ends of a connection must agree on: errors and limits.
package pb

import "fmt"

// Errorf returns an error whose kind survives the wire.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// Is makes errors of one code equal for errors.Is.
func (e *Error) Is(target error) bool {
	t, ok := target.(*Error)
	return ok && t.Code == e.Code
}

// Err returns e as an error, which is nil if e is.
func (e *Error) Err() error {
	if e == nil {
		return nil
	}
	return e
}

// ErrServerCertificate refuses a server a session, in which it would pass for the client of the same name.
var ErrServerCertificate = Errorf(Code_PERMISSION, "this is a server's certificate; use a client's or an administrator's")

// IsServer reports whether the role is a proxy's or a replica's.
func (r Principal_Role) IsServer() bool { return r == Principal_PROXY || r == Principal_REPLICA }

// ErrOnlyBackup refuses the role BACKUP whatever else it asks.
var ErrOnlyBackup = Errorf(Code_PERMISSION, "this certificate's role may only back up; use a client's or an administrator's")
