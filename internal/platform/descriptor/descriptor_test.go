package descriptor

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestSocketStaysOpenExactlyUntilRelease(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	listenAgain := func() error {
		second, err := net.Listen("tcp", listener.Addr().String())
		if err == nil {
			second.Close()
		}
		return err
	}
	release := CloseFirstOnExit(listener)
	listener.Close()
	if err := listenAgain(); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("before the release, listening returned %v, expected EADDRINUSE", err)
	}
	release()
	if err := listenAgain(); err != nil {
		t.Fatalf("after the release, listening returned %v", err)
	}
}
