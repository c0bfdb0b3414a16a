package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
)

// A hello is helloMagic and a frame that starts with the format version. That much is the same in
// every version. The dialer sends one, and the acceptor answers with its own.
const (
	helloMagic = "QUORATE\n"
	// formatVersion covers everything on a peer connection: hello, messages and streams.
	formatVersion = 3
	// earlierFormatVersion is that of releases 0.3.0 to 0.5.0. It has the same layout, and is used only towards
	// them: a dialer tries it after its peer has refused formatVersion, and an acceptor answers in kind.
	earlierFormatVersion = 2
	maxHelloBytes        = 64 << 10
)

// ErrRefused marks a mismatch of protocol, format version, cluster name or credentials, which a
// retry does not resolve.
var ErrRefused = errors.New("handshake refused")

var errOutdatedPeer = newRefusal("the peer runs release 0.2.0 or 0.1.0; stop every node and then start each with this release")

// OutdatedPeerSeen returns a channel that is closed once a peer has used format version 1.
func (t *Transport) OutdatedPeerSeen() <-chan struct{} { return t.outdatedPeerSeen }

type hello struct {
	// isEarlierFormat selects earlierFormatVersion.
	isEarlierFormat bool
	// refusal, if set, is why the acceptor refuses the connection. No other field is then sent.
	refusal     string
	clusterName string
	kind        StreamKind
	process     *membership.Process
}

// refusalError is ErrRefused with its reason.
type refusalError struct{ reason string }

func (e *refusalError) Error() string { return ErrRefused.Error() + ": " + e.reason }
func (e *refusalError) Unwrap() error { return ErrRefused }

func newRefusal(format string, arguments ...any) error {
	return &refusalError{fmt.Sprintf(format, arguments...)}
}

func writeHello(writer io.Writer, local hello) error {
	version := uint64(formatVersion)
	if local.isEarlierFormat {
		version = earlierFormatVersion
	}
	payload := codec.AppendString(codec.AppendUint(nil, version), local.refusal)
	if local.refusal == "" {
		payload = codec.AppendUint(codec.AppendString(payload, local.clusterName), uint64(local.kind))
		payload = membership.AppendProcess(payload, local.process)
	}
	_, err := writer.Write(append(binary.LittleEndian.AppendUint32([]byte(helloMagic), uint32(len(payload))), payload...))
	return err
}

// IdentifyDialer reads the start of an unencrypted connection of the cluster clusterName, as a proxy would.
func IdentifyDialer(source io.Reader, clusterName string) (*membership.Process, StreamKind, error) {
	remote, err := readHello(source, clusterName)
	return remote.process, remote.kind, err
}

// readHello returns the hello of a process of the cluster clusterName. Its isEarlierFormat is valid after an error too.
func readHello(source io.Reader, clusterName string) (hello, error) {
	magic := make([]byte, len(helloMagic))
	if _, err := io.ReadFull(source, magic); err != nil {
		return hello{}, err
	}
	if string(magic) != helloMagic {
		return hello{}, newRefusal("received %q instead of a peer handshake; check the port, and that both nodes or neither use TLS", magic)
	}
	payload, err := readFrame(source, nil, maxHelloBytes)
	if err != nil {
		return hello{}, err
	}
	reader := codec.NewReader(payload)
	version := reader.ReadUint()
	if version == 1 {
		return hello{}, errOutdatedPeer
	} else if version != formatVersion && version != earlierFormatVersion {
		return hello{}, newRefusal("peer uses format version %d, and this release supports only versions %d and %d",
			version, earlierFormatVersion, formatVersion)
	}
	remote := hello{isEarlierFormat: version == earlierFormatVersion, refusal: reader.ReadString()}
	if remote.refusal != "" {
		return remote, newRefusal("the peer reports %#q", remote.refusal)
	}
	remote.clusterName, remote.kind, remote.process = reader.ReadString(), StreamKind(reader.ReadUint()), membership.ReadProcess(&reader)
	if err := reader.Finish(); err != nil {
		return remote, newRefusal("%v", err)
	}
	if remote.clusterName != clusterName {
		return remote, newRefusal("node %q has cluster name %q, expected %q", remote.process.NodeID, remote.clusterName, clusterName)
	}
	return remote, nil
}

func (t *Transport) sendHello(conn *peerConn, kind StreamKind, isEarlierFormat bool) error {
	timeout := streamStallTimeout
	if kind.carriesMessages() {
		timeout = t.messageStallTimeout
	}
	if err := conn.socket.setStallTimeout(timeout); err != nil {
		return err
	}
	return writeHello(conn, hello{isEarlierFormat: isEarlierFormat, clusterName: t.options.ClusterName, kind: kind, process: t.options.Process})
}

func (t *Transport) receiveHello(conn *peerConn) (hello, error) {
	remote, err := readHello(conn, t.options.ClusterName)
	if errors.Is(err, errOutdatedPeer) {
		t.outdatedPeerOnce.Do(func() { close(t.outdatedPeerSeen) })
	}
	if remote.isEarlierFormat {
		if err := t.checkEarlierRelease(); err != nil {
			return remote, newRefusal("%v", err)
		}
	}
	if err != nil || t.options.VerifyPeer == nil {
		return remote, err
	}
	if err := t.options.VerifyPeer(conn); err != nil {
		return remote, newRefusal("%v", err)
	}
	return remote, nil
}

func (t *Transport) checkEarlierRelease() error {
	if t.options.CheckEarlierRelease == nil {
		return nil
	}
	return t.options.CheckEarlierRelease()
}
