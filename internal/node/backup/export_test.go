package backup

var LostIn, MarksIn = lostIn, marksIn

// WithExactBytes returns a request whose restore marks in bulk beyond so many bytes.
func (r Request) WithExactBytes(bytes int) Request {
	r.exactBytes = bytes
	return r
}
