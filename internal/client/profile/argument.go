package profile

import (
	"errors"
	"fmt"
)

// ErrInvalidArgument matches the errors of NewArgumentError.
var ErrInvalidArgument = errors.New("invalid argument")

type argumentError struct{ error }

func (e argumentError) Unwrap() []error { return []error{e.error, ErrInvalidArgument} }

// NewArgumentError is fmt.Errorf for a value of the caller that is refused.
func NewArgumentError(format string, arguments ...any) error {
	return argumentError{fmt.Errorf(format, arguments...)}
}
