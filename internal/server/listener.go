package server

import (
	"net"

	"quorate/internal/descriptor"
)

// failFastListener refuses connections as soon as the process is killed, so that clients go elsewhere.
type failFastListener struct {
	net.Listener
	releaseDuplicate func()
}

func openListener(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &failFastListener{listener, descriptor.CloseFirstOnExit(listener.(*net.TCPListener))}, nil
}

func (l *failFastListener) Close() error {
	l.releaseDuplicate()
	return l.Listener.Close()
}
