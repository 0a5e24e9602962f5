package etcd

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/corvane-telemetry/stemma/internal/sys/logs"
)

// etcd has no way back from a failed write: it logs that as fatal, or panics through its logger. Only a new process gets its member
// out of that state. So if the cause is a full disk, the logger calls Config.Restart first, and the new process waits for room.

// logger returns etcd's. What etcd calls errors are peers that restart, so it shows only worse.
func (cfg Config) logger() *zap.Logger {
	core := zapcore.NewCore(zapcore.NewJSONEncoder(zap.NewProductionEncoderConfig()), logs.Stderr, zap.DPanicLevel)
	return zap.New(core, zap.AddStacktrace(zap.DPanicLevel),
		zap.WithFatalHook(lastWords{cfg, zapcore.WriteThenFatal}), zap.WithPanicHook(lastWords{cfg, zapcore.WriteThenPanic}))
}

// lastWords is called when etcd is about to end the process.
type lastWords struct {
	cfg Config
	end zapcore.CheckWriteHook
}

func (w lastWords) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	inField := func(f zapcore.Field) bool {
		return f.Type == zapcore.ErrorType && tellsOfFullDisk(fmt.Sprint(f.Interface))
	}
	if w.cfg.Restart != nil && (tellsOfFullDisk(entry.Message) || slices.ContainsFunc(fields, inField)) {
		w.cfg.Log.Error("etcd cannot write to its full disk; starting again, to wait for room")
		w.cfg.Restart()
	}
	w.end.OnWrite(entry, fields)
}

// tellsOfFullDisk goes by a failure's text, since etcd and bbolt do not wrap their errors.
func tellsOfFullDisk(text string) bool {
	return strings.Contains(text, syscall.ENOSPC.Error()) || strings.Contains(text, syscall.EDQUOT.Error())
}
