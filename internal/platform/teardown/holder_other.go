//go:build !amd64

package teardown

import "errors"

// StartHolder is implemented only for amd64.
func StartHolder() (stop func(), err error) { return nil, errors.ErrUnsupported }
