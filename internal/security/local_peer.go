package security

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var errSocketClosed = errors.New("no local process owns the other end of the connection")

// VerifyLocalPeer returns an error unless the other end of the loopback connection is open in a
// process of this account or of root. Such a process can already read the data directory.
func VerifyLocalPeer(connection net.Conn) error {
	local, remote := connection.LocalAddr().(*net.TCPAddr), connection.RemoteAddr().(*net.TCPAddr)
	userID, err := querySocketOwner(remote, local)
	if err != nil && !errors.Is(err, errSocketClosed) {
		userID, err = searchSocketOwner(remote, local)
	}
	if err == nil && userID != 0 && userID != uint64(os.Geteuid()) {
		return fmt.Errorf("the connection belongs to user ID %d, and the node runs as user ID %d", userID, os.Geteuid())
	}
	return err
}

// socketID is struct inet_diag_sockid of sock_diag(7).
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// querySocketOwner returns the user ID of the TCP socket from source to destination, in constant time.
func querySocketOwner(source, destination *net.TCPAddr) (uint64, error) {
	var request struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [6]byte
		ID               socketID
	}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	request.Family, request.Protocol = unix.AF_INET6, unix.IPPROTO_TCP // Mapped addresses also find IPv4 sockets.
	request.ID = socketID{Source: [16]byte(source.IP.To16()), Destination: [16]byte(destination.IP.To16()), Cookie: ^uint64(0)}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], uint16(source.Port))
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], uint16(destination.Port))
	message, err := binary.Append(make([]byte, 0, 512), binary.NativeEndian, request)
	if err != nil {
		return 0, err
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(socket)
	if _, err := unix.Write(socket, message); err != nil { // The kernel answers during this call.
		return 0, err
	}
	length, err := unix.Read(socket, message[:cap(message)])
	if err != nil {
		return 0, err
	}
	var response struct {
		Header        unix.NlMsghdr
		_             [4]byte
		ID            socketID
		_             [3]uint32
		UserID, Inode uint32
	}
	switch err := binary.Read(bytes.NewReader(message[:length]), binary.NativeEndian, &response); {
	case err != nil || response.Header.Type != unix.SOCK_DIAG_BY_FAMILY:
		return 0, fmt.Errorf("the kernel has no diagnostics for the socket %s", source)
	case response.Inode == 0 || response.ID.DestinationPort != request.ID.DestinationPort: // The latter is a listener.
		return 0, errSocketClosed
	}
	return uint64(response.UserID), nil
}

// searchSocketOwner is querySocketOwner for a kernel without socket diagnostics. It reads the list of all sockets.
//
//nolint:staticcheck // procfs recommends netlink instead, whose socket diagnostics need an optional kernel module.
func searchSocketOwner(source, destination *net.TCPAddr) (uint64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	for _, listSockets := range []func() (procfs.NetTCP, error){proc.NetTCP, proc.NetTCP6} {
		sockets, err := listSockets()
		if err != nil {
			return 0, err
		}
		for _, socket := range sockets {
			// Linux lists a socket that its process has closed under user ID 0, without an inode.
			if socket.LocalAddr.Equal(source.IP) && socket.LocalPort == uint64(source.Port) &&
				socket.RemAddr.Equal(destination.IP) && socket.RemPort == uint64(destination.Port) && socket.Inode != 0 {
				return socket.UID, nil
			}
		}
	}
	return 0, errSocketClosed
}
