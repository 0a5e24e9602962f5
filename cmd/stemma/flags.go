package main

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/sys/logs"
)

// byteSize is a flag such as 1048576, 64MiB or 1.5 GB.
type byteSize int64

var (
	// inBits matches 500Mb. All in lower case, as in 500mb, a unit is taken for bytes.
	inBits = regexp.MustCompile(`([KMGTPE]i?b|(?i:bits?|bps))\s*$`)
	// grouped matches 500.000 and 1.500MB, whose dots may stand between thousands.
	grouped = regexp.MustCompile(`\.[0-9]*\s*[Bb]?\s*$|[1-9][0-9]*\.[0-9]{2}0\s*[A-Za-z]`)
)

func (b *byteSize) UnmarshalText(text []byte) error {
	switch {
	case inBits.Match(text):
		return fmt.Errorf("%q is in bits: give bytes, with a capital B, such as 500MB", text)
	case grouped.Match(text):
		return fmt.Errorf("%q is ambiguous: write a size without dots between thousands, such as 1500MB or 1.5GB", text)
	}
	size, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	// ParseBytes skips commas, and so would take 1,5GiB for 15.
	if err != nil || size == 0 || size > math.MaxInt64/2 || bytes.ContainsRune(text, ',') {
		return fmt.Errorf("%q is not a positive size such as 1048576, 64MiB or 1.5GB", text)
	}
	*b = byteSize(size)
	return nil
}

// addresses is a flag such as 10.0.1.1:9410,10.0.2.1:9410.
type addresses []string

// UnmarshalText refuses a malformed address, which would otherwise be dialled for ever.
func (a *addresses) UnmarshalText(text []byte) error {
	for addr := range strings.FieldsSeq(strings.ReplaceAll(string(text), ",", " ")) {
		if _, port, err := net.SplitHostPort(addr); err != nil || port == "" || strings.Contains(addr, "/") {
			return fmt.Errorf("%q is not HOST:PORT", addr)
		}
		*a = append(*a, addr)
	}
	if len(*a) == 0 {
		return errors.New("no address is given")
	}
	return nil
}

// duration is a flag such as 250ms, 1.5h or 90d.
type duration time.Duration

func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := parseDuration(string(text))
	if err != nil || parsed <= 0 {
		return fmt.Errorf("%q is not a positive duration such as 250ms, 15m or 90d", text)
	}
	*d = duration(parsed)
	return nil
}

// anyDuration lets a time.Duration flag, which may be zero, be spelled as a duration is.
var anyDuration = kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	parsed, err := parseDuration(text)
	if err != nil || parsed < 0 {
		return fmt.Errorf("%q is not a duration such as 250ms, 15m or 2d", text)
	}
	target.SetInt(int64(parsed))
	return nil
}))

func parseDuration(text string) (time.Duration, error) {
	spelled := strings.ToLower(strings.ReplaceAll(text, " ", ""))
	if long, err := model.ParseDuration(spelled); err == nil {
		return time.Duration(long), nil
	}
	return time.ParseDuration(spelled)
}

// logFlags choose what a process writes to standard error.
type logFlags struct {
	LogLevel  slog.Level `default:"info" help:"Least level to log: debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"Log format: text or json."`
}

func (f logFlags) logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(logs.WithoutFloods(slog.NewJSONHandler(logs.Stderr, options)))
	}
	return slog.New(logs.WithoutFloods(slog.NewTextHandler(logs.Stderr, options)))
}
