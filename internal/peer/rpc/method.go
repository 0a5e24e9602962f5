package rpc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// ErrOtherCluster refuses a message from a process of another cluster.
var ErrOtherCluster = errors.New("the two belong to different clusters")

// Strings carry users' bytes, and lengths are bounded by MaxMessageBytes.
var decoding, _ = cbor.DecOptions{
	MaxArrayElements: math.MaxInt32,
	MaxMapPairs:      math.MaxInt32,
	UTF8:             cbor.UTF8DecodeInvalid,
}.DecMode()

// Payload is embedded in a request or reply, with the tag `cbor:"-"`, to carry bulk bytes
// without encoding or copying them. A request's Bytes are valid only until the handler returns.
type Payload struct {
	Bytes []byte `cbor:"-"`
	// Recycle says that a reply's Bytes came from NewBuffer and may be freed once sent.
	Recycle bool `cbor:"-"`
	// Stream, in a reply to another process, takes the place of Bytes. The caller still gets Bytes.
	Stream Stream `cbor:"-"`
}

func (p *Payload) payload() *Payload { return p }

type payloadCarrier interface{ payload() *Payload }

// RemoteError is a failure reported by the process that was called.
type RemoteError struct {
	text     string
	sentinel error
}

func (e *RemoteError) Error() string { return e.text }
func (e *RemoteError) Unwrap() error { return e.sentinel }

// Method is a named call with a request and a reply type.
type Method[Req, Reply any] struct {
	name      string
	sentinels []error
	lane      Lane
	silence   time.Duration
	linger    time.Duration
	always    bool
}

// NewMethod declares a call. Callers can match the listed errors with errors.Is,
// as they always can ErrOtherCluster, quorum.ErrUnproven and a *quorum.StaleError.
func NewMethod[Req, Reply any](name string, sentinels ...error) Method[Req, Reply] {
	return Method[Req, Reply]{name: name, sentinels: append(sentinels, ErrOtherCluster, quorum.ErrUnproven)}
}

// On returns the method with its calls in another lane than Small.
func (m Method[Req, Reply]) On(lane Lane) Method[Req, Reply] {
	m.lane = lane
	return m
}

// UntilSilentFor returns the method with calls that may take any time, as long as their reply keeps arriving.
func (m Method[Req, Reply]) UntilSilentFor(silence time.Duration) Method[Req, Reply] {
	m.silence = silence
	return m
}

// Lingering returns the method as one whose handler may hold a call for so long on purpose. That time is no sign of silence.
func (m Method[Req, Reply]) Lingering(linger time.Duration) Method[Req, Reply] {
	m.linger = linger
	return m
}

// Always returns the method as one that is served even while the endpoint is not Open.
func (m Method[Req, Reply]) Always() Method[Req, Reply] {
	m.always = true
	return m
}

// Handle makes e serve the method with f.
func (m Method[Req, Reply]) Handle(e *Endpoint, f func(context.Context, *Req) (*Reply, error)) {
	remote := func(ctx context.Context, head, body []byte) Message {
		m.yield(e)
		req, err := decode[Req](head, body)
		if err != nil {
			return e.refuse(requestOf(ctx), err, nil)
		}
		reply, err := f(ctx, req)
		if err != nil {
			return e.refuse(requestOf(ctx), err, m.sentinels)
		}
		m.yield(e)
		msg, err := e.seal(envelope{version: e.Version(), cluster: e.Cluster()}, reply)
		if err != nil {
			return e.refuse(requestOf(ctx), err, nil)
		}
		return msg
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.methods[m.name] = served{remote: remote, local: f, always: m.always}
}

// Call sends req to addr, which is host:port or the result of Address. A call to
// the endpoint's own node runs the handler directly, on the caller's values.
func (m Method[Req, Reply]) Call(ctx context.Context, e *Endpoint, addr string, req *Req) (*Reply, error) {
	to, hostPort := splitAddress(addr)
	cluster, version := e.speaksFor(ctx), max(e.Version(), requestOf(ctx).version) // forwarding keeps the version
	if to == e.self {
		if handler, ok := e.handler(m.name); ok {
			if f, ok := handler.local.(func(context.Context, *Req) (*Reply, error)); ok {
				if m.silence > 0 { // its reply comes all at once
					var cancel func()
					ctx, cancel = e.health.rt.WithTimeout(ctx, m.silence)
					defer cancel()
				}
				return f(context.WithValue(ctx, callerKey{}, envelope{version: version, from: e.self, cluster: cluster}), req)
			}
		}
	}
	if hostPort == "" {
		return nil, fmt.Errorf("no address is known for %s", to)
	}
	msg, err := e.seal(envelope{version: version, to: to, cluster: cluster}, req)
	if err != nil {
		return nil, err
	}
	began := e.health.asked(to, m.linger)
	msg, err = e.transport.Call(ctx, hostPort, m.name, Message{Head: msg.Head, Body: msg.Body, Lane: m.lane, Silence: e.Stretch(m.silence)})
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, ErrSilent) { // the peer may only be busy
			e.health.failed(to)
		}
		return nil, err
	}
	env, rest, err := e.open(msg.Head, cluster)
	if err == nil && env.refused {
		err = failure(rest, m.sentinels)
	}
	stranger, err := e.checkSender(addr, env, err)
	if stranger {
		e.health.failed(to)
	} else {
		took := e.health.rt.Uptime() - began
		if m.lane == Small && to != "" {
			e.health.congestion.note(took)
		}
		e.health.answered(to, m.lane == Small && took > e.Stretch(lateAfter))
	}
	if err != nil {
		return nil, err
	}
	if len(rest) >= largeReply {
		m.yield(e)
	}
	return decode[Reply](rest, msg.Body)
}

func decode[T any](head, body []byte) (*T, error) {
	msg := new(T)
	if compact, ok := any(msg).(Compact); ok && len(head) > 0 && head[0] == compactMark {
		c := &fields.Cursor{Rest: head[1:]}
		if compact.ReadCompact(c); !c.Done() {
			return nil, fmt.Errorf("malformed %T in its compact form", msg)
		}
	} else if err := decoding.Unmarshal(head, msg); err != nil {
		return nil, fmt.Errorf("malformed %T: %w", msg, err)
	}
	if carrier, ok := any(msg).(payloadCarrier); ok {
		carrier.payload().Bytes = body
	}
	return msg, nil
}

// Encode encodes a value as a message would. It is for a field that many messages repeat, and carry as bytes.
func Encode(v any) ([]byte, error) { return cbor.Marshal(v) }

// Decode is the inverse of Encode.
func Decode[T any](encoded []byte) (*T, error) { return decode[T](encoded, nil) }

// largeReply is the size, in bytes, from which a reply takes long enough to decode that requests go first.
const largeReply = 32 << 10

// isBackground reports whether no client's request ever waits for a method, and nobody's health is judged by it.
func isBackground(method string) bool {
	switch service, _, _ := strings.Cut(method, "."); service {
	case "repair", "keep", "admin", "verify", "backup", "salvage":
		return true
	}
	return false
}

// yield lets requests go first between the stages of a background call, whose messages may be large.
func (m Method[Req, Reply]) yield(e *Endpoint) {
	if e.Yield != nil && isBackground(m.name) {
		e.Yield()
	}
}

// compactMark comes before a compact message. No CBOR item begins with it.
const compactMark = 0xff

// Compact is a message that is sent so often that it pays to code its usual case by hand. Any other case is
// sent as CBOR, which is also how a release adds a field. A change to the compact form needs a new cluster version.
type Compact interface {
	// IsUsual reports whether the compact form has all that the message says.
	IsUsual() bool
	AppendCompact(buf []byte) []byte
	// ReadCompact fills an empty message, which may keep the cursor's bytes.
	ReadCompact(c *fields.Cursor)
}
