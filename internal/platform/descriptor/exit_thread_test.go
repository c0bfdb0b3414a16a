package descriptor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestExitThreadHoldsNoLaterDescriptor(t *testing.T) {
	const number = 500
	countThreadsWithout := func() (count int) {
		if err := unix.Dup3(unix.Stderr, number, unix.O_CLOEXEC); err != nil {
			t.Fatal(err)
		}
		defer unix.Close(number)
		threads, _ := filepath.Glob("/proc/self/task/*")
		for _, thread := range append(threads, "/proc/self") {
			if _, err := os.Lstat(fmt.Sprintf("%s/fd/%d", thread, number)); err != nil {
				count++
			}
		}
		return count
	}
	expected := countThreadsWithout() + 1
	if err := StartExitThread(); errors.Is(err, unix.ENOSYS) {
		t.Skip("the kernel is older than 5.9")
	} else if err != nil {
		t.Fatal(err)
	}
	if actual := countThreadsWithout(); actual != expected {
		t.Errorf("%d threads lack a new descriptor, expected %d", actual, expected)
	}
}
