package sched

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
)

// Catching returns a runtime for work that changes nothing, such as a read. A mistake in it, such as an index out of
// range, then fails that work and not the process: a Group hands it to its waiter, and Catch makes it an error.
// A panic that code raises on purpose still ends the process. So does any under the simulator, which must see them all.
func Catching(rt Runtime) Runtime {
	if Simulated(rt) {
		return rt
	}
	return catching{rt}
}

type catching struct{ Runtime }

// MistakeError is a panic that was caught.
type MistakeError struct{ cause runtime.Error }

func (m *MistakeError) Error() string {
	return fmt.Sprintf("internal error, which the node has logged: %v", m.cause)
}

// Catch returns the error of f, which is a *MistakeError if it made one and rt is Catching.
func Catch(rt Runtime, f func() error) (err error) {
	if _, ok := rt.(catching); !ok {
		return f()
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *MistakeError:
			err = cause
		case runtime.Error:
			noteMistake("error", cause, "stack", string(debug.Stack()))
			err = &MistakeError{cause}
		default:
			panic(cause)
		}
	}()
	return f()
}

// Uncaught calls f, which changes what others rely on. Nothing catches a mistake in it.
func Uncaught(f func()) {
	defer func() {
		if cause := recover(); cause != nil {
			if mistake, ok := cause.(runtime.Error); ok {
				cause = mistake.Error()
			}
			panic(cause)
		}
	}()
	f()
}

// MistakeSign ends the message that is logged for each panic that the process has outlived.
const MistakeSign = "has failed by a bug"

var mistakes atomic.Uint64

// Mistakes returns how many panics the process has outlived.
func Mistakes() uint64 { return mistakes.Load() }

func noteMistake(details ...any) {
	mistakes.Add(1)
	slog.Error("a request "+MistakeSign, details...)
}

// NotingMistakes returns the log for an HTTP server or a PromQL engine. They catch panics themselves, and say so only there.
// Those reports count as mistakes, and any other goes to next.
func NotingMistakes(next slog.Handler) slog.Handler { return mistakeLog{next} }

type mistakeLog struct{ slog.Handler }

func (mistakeLog) Enabled(context.Context, slog.Level) bool { return true }

func (l mistakeLog) Handle(ctx context.Context, r slog.Record) error {
	if strings.HasPrefix(r.Message, "http: panic serving") || strings.HasPrefix(r.Message, "http2: panic serving") || strings.HasPrefix(r.Message, "runtime panic") {
		details := []any{"error", r.Message}
		for attr := range r.Attrs {
			details = append(details, attr)
		}
		noteMistake(details...)
	} else if l.Handler.Enabled(ctx, r.Level) {
		return l.Handler.Handle(ctx, r)
	}
	return nil
}
