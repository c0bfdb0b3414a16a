package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// PeerTLSOptions name the credential of a peer: the cluster secret, or an operator's CA,
// certificate and key, which take precedence.
type PeerTLSOptions struct {
	SecretFile                       string
	CAFile, CertificateFile, KeyFile string
	// PreviousSecretFile holds a secret that is also accepted, and used toward the peers that still have only it.
	PreviousSecretFile string
}

// NewPeerTLS returns a mutual TLS configuration for both dialing and accepting, or nil if options
// is empty. An operator's files are reloaded at each handshake.
func NewPeerTLS(options PeerTLSOptions) (*tls.Config, error) {
	current, err := selectPeerCredential(options)
	if err != nil {
		return nil, err
	}
	previous, err := derivePeerCredential(options.PreviousSecretFile)
	switch {
	case err != nil:
		return nil, err
	case current != nil:
		return newMutualTLS(current, cmp.Or(previous, current)), nil
	case previous != nil:
		return nil, errors.New("--previous-secret-file needs --cluster-secret-file or your own peer certificates")
	}
	return nil, nil
}

func selectPeerCredential(options PeerTLSOptions) (*peerCredential, error) {
	switch {
	case options.CAFile != "" && options.CertificateFile != "" && options.KeyFile != "":
		return loadPeerCredential(options)
	case options.CAFile != "" || options.CertificateFile != "" || options.KeyFile != "":
		return nil, fmt.Errorf("peer TLS needs a CA file, a certificate file and a key file, received %q, %q and %q",
			options.CAFile, options.CertificateFile, options.KeyFile)
	}
	return derivePeerCredential(options.SecretFile)
}

// newMutualTLS accepts both credentials. Each side names its current one if that is derived: the dialer
// as the server name, and the acceptor as the acceptable CA. The other side presents previous only if
// that is the one named.
func newMutualTLS(current, previous *peerCredential) *tls.Config {
	selectCertificate := func(isPreviousNamed bool) (*tls.Certificate, error) {
		if isPreviousNamed {
			return previous.getCertificate(), nil
		}
		return current.getCertificate(), nil
	}
	previousIssuer := previous.getCertificate().Leaf.RawIssuer
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		ServerName:                  current.serverName,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return selectCertificate(hello != nil && hello.ServerName == previous.serverName)
		},
		GetClientCertificate: func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return selectCertificate(len(request.AcceptableCAs) == 1 && bytes.Equal(request.AcceptableCAs[0], previousIssuer))
		},
		// VerifyConnection replaces the built-in verification on both sides, because the roots are
		// reloaded and because an address is only a route, so a host name proves nothing.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			err := current.verifyChain(state.PeerCertificates)
			if err == nil || previous != current && previous.verifyChain(state.PeerCertificates) == nil {
				return nil
			}
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		},
	}
	if current.serverName != "" {
		config.ClientCAs = current.getRoots()
	}
	return config
}

func newPeerVerifyOptions(chain []*x509.Certificate, roots *x509.CertPool) x509.VerifyOptions {
	options := x509.VerifyOptions{
		Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return options
}

// verifyPeer checks a chain, which is never empty. The organizational unit separates the clusters
// and other services that share one CA.
func verifyPeer(chain []*x509.Certificate, local *x509.Certificate, roots *x509.CertPool) error {
	remote := chain[0]
	if _, err := remote.Verify(newPeerVerifyOptions(chain, roots)); err != nil {
		return fmt.Errorf("peer certificate is not valid under this cluster's secret or CA: %w", err)
	}
	if actual, expected := remote.Subject.OrganizationalUnit, local.Subject.OrganizationalUnit; !slices.Equal(actual, expected) {
		return fmt.Errorf("peer certificate has organizational unit %q, expected %q", actual, expected)
	}
	return verifyPeerUsage(remote)
}

// verifyPeerUsage is stricter than x509, for which a certificate without the extension has every usage.
func verifyPeerUsage(certificate *x509.Certificate) error {
	usages := certificate.ExtKeyUsage
	if !slices.Contains(usages, x509.ExtKeyUsageServerAuth) || !slices.Contains(usages, x509.ExtKeyUsageClientAuth) {
		return fmt.Errorf("peer certificate %q needs the extended key usages serverAuth and clientAuth", certificate.Subject)
	}
	return nil
}
