package rpc

// Split encodes a message as its head, and returns its Payload beside that. It is for carrying one over HTTP.
func Split(msg any) (head, body []byte, err error) {
	if carrier, ok := msg.(payloadCarrier); ok {
		body = carrier.payload().Bytes
	}
	head, err = Encode(msg)
	return head, body, err
}

// Join decodes a head that its body follows. The message's Payload refers to encoded.
func Join[T any](encoded []byte) (*T, error) {
	msg := new(T)
	body, err := decoding.UnmarshalFirst(encoded, msg)
	if carrier, ok := any(msg).(payloadCarrier); ok {
		carrier.payload().Bytes = body
	}
	return msg, err
}
