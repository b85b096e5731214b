package caller

const (
	preface        = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" // how a caller begins HTTP/2
	frameHeaderLen = 9                                  // three bytes of length, the type, and five more
	headersFrame   = 1                                  // the type that opens a stream
	settingsFrame  = 4
	pingFrame      = 6
)

// A streamCounter finds the HTTP/2 frames that open streams, in bytes that come in any pieces.
type streamCounter struct {
	prefaceSteps int // that the preface is charged

	prefaceRead int  // bytes of the preface that have come
	http1       bool // something else came
	header      [frameHeaderLen]byte
	filled      int // bytes of header
	payload     int // bytes of the current frame that have yet to come

	lastStream uint32 // the highest that has been opened
	mustClose  bool   // a trailer has come that cannot be refused otherwise
}

// feed takes the connection's next bytes, and returns the steps of work that their frames cause, and how many streams they open.
// It changes data so that trailers are refused, and counts each as a stream, since package http may take it for one.
func (s *streamCounter) feed(data []byte) (steps, opened int) {
	for len(data) > 0 && !s.http1 {
		n := 1
		switch {
		case s.prefaceRead < len(preface):
			s.http1 = data[0] != preface[s.prefaceRead]
			s.prefaceRead++
			if s.prefaceRead == len(preface) && !s.http1 {
				steps += s.prefaceSteps
			}
		case s.payload > 0:
			n = min(len(data), s.payload)
			s.payload -= n
		default:
			n = copy(s.header[s.filled:], data)
			s.filled += n
		}
		taken := data[:n]
		data = data[n:]
		if s.filled == frameHeaderLen {
			s.filled, s.payload = 0, int(s.header[0])<<16|int(s.header[1])<<8|int(s.header[2])
			steps += frameSteps
			switch s.header[3] {
			case headersFrame:
				opened++
				s.refuseTrailer(taken)
			case settingsFrame, pingFrame:
				steps += answerSteps
			}
		}
	}
	return steps, opened
}
