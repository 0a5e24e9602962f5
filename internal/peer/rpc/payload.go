package rpc

// PayloadOf returns the bulk bytes of a message, which Encode leaves out.
func PayloadOf(msg any) []byte {
	if carrier, ok := msg.(payloadCarrier); ok {
		return carrier.payload().Bytes
	}
	return nil
}

// DecodeWith is Decode for a message whose bulk bytes have come beside it.
func DecodeWith[T any](encoded, payload []byte) (*T, error) { return decode[T](encoded, payload) }
