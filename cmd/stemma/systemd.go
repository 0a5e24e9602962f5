package main

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// frozenAfter is the silence after which systemd restarts a node. No proxy can tell its requests from slow ones.
const frozenAfter, lifeSignGap = time.Minute, 5 * time.Second

// showLife starts systemd's watchdog and feeds it, except while the process is unhealthy. Without systemd it returns.
func showLife(log *slog.Logger, every time.Duration, unhealthy func() bool) {
	message := fmt.Sprintf("WATCHDOG_USEC=%d\n%s", frozenAfter.Microseconds(), daemon.SdNotifyWatchdog)
	for ; ; time.Sleep(every) {
		if unhealthy() {
			continue
		}
		if sent, err := daemon.SdNotify(false, message); err != nil {
			log.Warn("cannot reach systemd", "error", err)
		} else if !sent {
			return
		}
	}
}
