// Package transport carries rpc calls between processes over HTTP/1.1, with
// mutual TLS when the cluster has credentials.
//
// A call is a POST to /peer/v1/<method>. The body of a request or a reply is the
// message's head followed by its bulk bytes, and a header says where they meet.
package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/rpc"
)

const (
	pathPrefix    = "/peer/v1/"
	headHeader    = "Stemma-Head-Bytes"
	clusterHeader = "Stemma-Cluster"
)

// Config says who a process is to its peers.
type Config struct {
	// Cluster is the cluster's id. A server refuses calls that carry another.
	Cluster string
	// TLS secures the connections. Nil means plain TCP.
	TLS *tls.Config
	// ConnsPerPeer bounds a Client's calls in flight to one peer, dials included.
	// Further calls wait for a connection until their context ends. Zero means 64.
	ConnsPerPeer int
}

// readMessage reads a message of size bytes. Its Body comes from rpc.NewBuffer.
func readMessage(header http.Header, size int64, r io.Reader) (rpc.Message, error) {
	headBytes, err := strconv.ParseInt(header.Get(headHeader), 10, 64)
	if err != nil || headBytes < 0 || headBytes > size {
		return rpc.Message{}, fmt.Errorf("%s is missing or does not fit a message of %d bytes", headHeader, size)
	}
	if err := checkSize(headBytes, size-headBytes); err != nil {
		return rpc.Message{}, err
	}
	m := rpc.Message{Head: make([]byte, headBytes)}
	if _, err := io.ReadFull(r, m.Head); err != nil {
		return rpc.Message{}, err
	}
	if size > headBytes {
		m.Body = rpc.NewBuffer(int(size - headBytes))
		if _, err := io.ReadFull(r, m.Body); err != nil {
			rpc.FreeBuffer(m.Body)
			return rpc.Message{}, err
		}
	}
	return m, nil
}

func checkSize(headBytes, bodyBytes int64) error {
	if n := max(headBytes, bodyBytes); n > rpc.MaxMessageBytes {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", n, rpc.MaxMessageBytes)
	}
	return nil
}
