package mount

import (
	"context"
	"errors"
)

// Run fails, because a command reaches the backing directory through /proc.
func Run(context.Context, string, Options) error {
	return newNoFUSEError(errors.New("mounts need Linux"))
}
