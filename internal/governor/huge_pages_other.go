//go:build !linux

package governor

import "errors"

func collapseHeap() (pageCount int, err error) { return 0, errors.ErrUnsupported }
