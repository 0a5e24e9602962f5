package part

import (
	"bytes"
	"iter"
)

// Find yields the offset and footer of each part in data whose footer is intact. It reads no block.
func Find(data []byte) iter.Seq2[int64, *Footer] {
	return func(yield func(int64, *Footer) bool) {
		for from := 0; ; {
			i := bytes.Index(data[from:], []byte(magic))
			if from += i + len(magic); i < 0 || from+checksumBytes > len(data) {
				return
			}
			upToEnd := data[:from+checksumBytes]
			if f, ok := footerAtEnd(upToEnd); ok && !yield(int64(len(upToEnd))-f.Size, f) {
				return
			}
		}
	}
}

// footerAtEnd decodes the footer with which data ends, without being told where its part begins.
func footerAtEnd(data []byte) (*Footer, bool) {
	n, ok := tailBytes(data)
	if !ok || n > int64(len(data)) {
		return nil, false
	}
	f, err := decodeFooterWithin("", data[int64(len(data))-n:], int64(len(data)))
	return f, err == nil
}
