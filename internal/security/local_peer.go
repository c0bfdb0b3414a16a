package security

import (
	"fmt"
	"net"
	"os"

	"github.com/prometheus/procfs"
)

// VerifyLocalPeer returns an error unless the other end of the loopback connection is open in a
// process of this account or of root. Such a process can already read the data directory.
//
//nolint:staticcheck // procfs recommends netlink instead, whose socket diagnostics need an optional kernel module.
func VerifyLocalPeer(connection net.Conn) error {
	local, remote := connection.LocalAddr().(*net.TCPAddr), connection.RemoteAddr().(*net.TCPAddr)
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	listSockets := proc.NetTCP
	if remote.IP.To4() == nil {
		listSockets = proc.NetTCP6
	}
	sockets, err := listSockets()
	if err != nil {
		return err
	}
	for _, socket := range sockets {
		isPeer := socket.LocalAddr.Equal(remote.IP) && socket.LocalPort == uint64(remote.Port) &&
			socket.RemAddr.Equal(local.IP) && socket.RemPort == uint64(local.Port)
		switch {
		case !isPeer || socket.Inode == 0: // Linux lists a socket that its process has closed under user ID 0.
		case socket.UID == 0 || socket.UID == uint64(os.Geteuid()):
			return nil
		default:
			return fmt.Errorf("the cluster has users and no --cluster-secret-file, so it refuses a peer with user ID %d", socket.UID)
		}
	}
	return fmt.Errorf("the cluster has users and no --cluster-secret-file, and no local process owns the socket %s", remote)
}
