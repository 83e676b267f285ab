package disk

import (
	"fmt"
	"log/slog"
	"os"
)

// PebbleLogger implements pebble.Logger.
type PebbleLogger struct{ Logger *slog.Logger }

// Infof logs at the debug level.
func (l PebbleLogger) Infof(format string, arguments ...any) {
	l.Logger.Debug(fmt.Sprintf(format, arguments...))
}

// Errorf logs at the error level.
func (l PebbleLogger) Errorf(format string, arguments ...any) {
	l.Logger.Error("Pebble reports an error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf ends the process. Pebble calls it after a failed write, possibly on a
// goroutine of net/http, which would recover a panic.
func (l PebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	os.Exit(1)
}
