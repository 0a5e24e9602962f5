package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// usualHeadBytes is room for an envelope and a message with a shard record or two.
const usualHeadBytes = 512

// ErrOutgrown refuses a message of a later version than this build supports.
var ErrOutgrown = errors.New("the cluster has been upgraded")

// The bits of an envelope's flags.
const (
	refusedFlag = 1 << iota
	healingFlag
)

// envelope begins the head of every request and reply. It is read and written four
// times in each call, and so by hand; docs/formats/messages.md has the bytes.
type envelope struct {
	version  compat.Version
	from, to quorum.NodeID
	cluster  quorum.ClusterID
	// refused says that a refusal follows, in place of a reply.
	refused bool
}

// refusal is a failure on its way to the caller.
type refusal struct {
	Text string `cbor:"1,keyasint"`
	// Is is the text of the sentinel that the failure wraps.
	Is    string           `cbor:"2,keyasint,omitempty"`
	Stale []*quorum.Record `cbor:"3,keyasint,omitempty"`
}

// seal encodes an envelope and the message that follows it.
func (e *Endpoint) seal(env envelope, msg any) (Message, error) {
	var flags byte
	if env.refused {
		flags |= refusedFlag
	}
	if e.healers.includeSelf() {
		flags |= healingFlag
	}
	start := fields.AppendCount(make([]byte, 0, usualHeadBytes), int(env.version))
	start = fields.AppendSized(fields.AppendSized(fields.AppendSized(start, e.cluster), string(e.self)), string(env.to))
	start = binary.LittleEndian.AppendUint64(start, uint64(env.cluster))
	start = binary.AppendUvarint(start, e.generation.Load())
	out := Message{Head: append(start, flags)}
	var err error
	if compact, ok := msg.(Compact); ok && env.version >= compat.Oldest && compact.IsUsual() {
		out.Head = compact.AppendCompact(append(out.Head, compactMark))
	} else {
		head := bytes.NewBuffer(out.Head)
		err = cbor.MarshalToBuffer(msg, head)
		out.Head = head.Bytes()
	}
	if carrier, ok := msg.(payloadCarrier); ok {
		p := carrier.payload()
		out.Body, out.Recycle, out.Stream = p.Bytes, p.Recycle, p.Stream
	}
	return out, err
}

// open checks that a message is meant for this process, in the cluster own.
func (e *Endpoint) open(head []byte, own quorum.ClusterID) (env envelope, rest []byte, err error) {
	c := fields.Cursor{Rest: head}
	version, cluster := c.Uvarint(), c.Sized()
	env.version = compat.Version(min(version, math.MaxUint32))
	env.from, env.to = quorum.NodeID(c.Sized()), quorum.NodeID(c.Sized())
	env.cluster = quorum.ClusterID(c.Uint64())
	generation := c.Uvarint()
	flags := c.Byte()
	env.refused = flags&refusedFlag != 0
	switch {
	case env.version < compat.Unheard || env.version > e.Build.Supports:
		err = fmt.Errorf("%q speaks message version %d, and %s speaks %d to %d", env.from, version, e.self, compat.Oldest, e.Build.Supports)
		if env.version > e.Build.Supports {
			err = fmt.Errorf("%w: %w", ErrOutgrown, err)
		}
	case c.Failed:
		err = errors.New("malformed envelope")
	case string(cluster) != e.cluster:
		err = fmt.Errorf("%w: %s is in %q, and %s in %q", ErrOtherCluster, env.from, cluster, e.self, e.cluster)
	case env.cluster.Differs(own):
		err = fmt.Errorf("%w, both named %q: %s has the identity %v, not %v", ErrOtherCluster, cluster, env.from, env.cluster, own)
	case quorum.Rivals(generation, e.generation.Load()):
		err = fmt.Errorf("%s and %s were seated by different rebuilds of control; one stops when it reaches control", env.from, e.self)
	case env.to != "" && env.to != e.self:
		err = fmt.Errorf("the address of %s now belongs to %s", env.to, e.self)
	default:
		e.hearVersion(env)
		e.healers.heard(env.from, flags&healingFlag != 0)
	}
	return env, c.Rest, err
}

// refuse encodes a failure so that the caller can recognise the given sentinels in it.
// Its version is no later than the request's, so that an earlier release can read why it is turned away.
func (e *Endpoint) refuse(request envelope, err error, sentinels []error) Message {
	r := &refusal{Text: err.Error()}
	if stale, ok := errors.AsType[*quorum.StaleError](err); ok {
		r.Stale = stale.Records
	}
	for _, sentinel := range sentinels {
		if errors.Is(err, sentinel) {
			r.Is = sentinel.Error()
		}
	}
	version := min(e.Version(), max(request.version, compat.Unheard))
	msg, _ := e.seal(envelope{version: version, cluster: e.Cluster(), refused: true}, r) // a refusal always encodes
	return msg
}

// failure is the inverse of refuse.
func failure(rest []byte, sentinels []error) error {
	r, err := decode[refusal](rest, nil)
	if err != nil {
		return err
	}
	if len(r.Stale) > 0 {
		return &quorum.StaleError{Records: r.Stale}
	}
	remote := &RemoteError{text: r.Text}
	for _, sentinel := range sentinels {
		if sentinel.Error() == r.Is {
			remote.sentinel = sentinel
		}
	}
	return remote
}

// Version returns the cluster's version, as far as the process has heard. Its messages carry it.
func (e *Endpoint) Version() compat.Version {
	return max(compat.Version(e.version.Load()), compat.Unheard)
}

// RaiseVersion notes that the cluster is at version v or later. It must not be called under a mutex.
func (e *Endpoint) RaiseVersion(v compat.Version) {
	for old := e.version.Load(); v > max(compat.Version(old), compat.Unheard); old = e.version.Load() {
		if e.version.CompareAndSwap(old, uint32(v)) && e.Raised != nil {
			e.Raised()
		}
	}
}

// hearVersion takes the version of a message. Only a process that is known to be of the same cluster is believed.
func (e *Endpoint) hearVersion(env envelope) {
	if own := e.Cluster(); own != 0 && env.cluster == own {
		e.RaiseVersion(env.version)
	}
}
