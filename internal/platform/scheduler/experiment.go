package scheduler

import (
	"os"
	"strconv"
)

func Knob(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv("QX_" + name)); err == nil {
		return value
	}
	return fallback
}
