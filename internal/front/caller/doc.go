// Package caller has what the handlers of a server's HTTP port share about the caller of a request:
//
//   - who it is: [PrincipalOf] and [Admit];
//   - what it is charged for its connections, streams and bodies: [ServeMetered];
//   - the session through which the server acts for it: [Sessions];
//   - when it is told to try another server: [UntilCutOff].
//
// It stands apart from package trust so that the client library does without net/http.
package caller
