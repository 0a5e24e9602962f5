package sched

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
)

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
