package security

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
)

// PeerTLSOptions name the credential of a peer: the cluster secret, or an operator's CA,
// certificate and key, which take precedence.
type PeerTLSOptions struct {
	SecretFile                       string
	CAFile, CertificateFile, KeyFile string
}

// NewPeerTLS returns a mutual TLS configuration for both dialing and accepting, or nil if options
// is empty. An operator's files are reloaded at each handshake.
func NewPeerTLS(options PeerTLSOptions) (*tls.Config, error) {
	switch {
	case options.CAFile != "" && options.CertificateFile != "" && options.KeyFile != "":
		return loadPeerTLS(options)
	case options.CAFile != "" || options.CertificateFile != "" || options.KeyFile != "":
		return nil, fmt.Errorf("peer TLS needs a CA file, a certificate file and a key file, received %q, %q and %q",
			options.CAFile, options.CertificateFile, options.KeyFile)
	case options.SecretFile != "":
		return derivePeerTLS(options.SecretFile)
	default:
		return nil, nil
	}
}

func loadPeerTLS(options PeerTLSOptions) (*tls.Config, error) {
	roots, err := newReloader(parseCertificatePool, options.CAFile)
	if err != nil {
		return nil, err
	}
	keyPair, err := newReloader(parseKeyPair, options.CertificateFile, options.KeyFile)
	if err != nil {
		return nil, err
	}
	if err := verifyPeerUsage(keyPair.getValue().Leaf); err != nil {
		return nil, fmt.Errorf("load %s: %w", options.CertificateFile, err)
	}
	return newMutualTLS(keyPair.getValue, roots.getValue), nil
}

func derivePeerTLS(secretFile string) (*tls.Config, error) {
	issuer, err := deriveAuthority(secretFile, purposePeer)
	if err != nil {
		return nil, err
	}
	certificate, err := issuer.issueCertificate(x509.Certificate{
		Subject:     pkix.Name{CommonName: "Quorate peer"},
		NotBefore:   authorityNotBefore,
		NotAfter:    authorityNotAfter,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(issuer.certificate)
	return newMutualTLS(func() *tls.Certificate { return certificate }, func() *x509.CertPool { return roots }), nil
}

func newMutualTLS(getCertificate func() *tls.Certificate, getRoots func() *x509.CertPool) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil },
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return getCertificate(), nil },
		// VerifyConnection replaces the built-in verification on both sides, because the roots are
		// reloaded and because an address is only a route, so a host name proves nothing.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := verifyPeer(state.PeerCertificates, getCertificate().Leaf, getRoots()); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}

// verifyPeer checks a chain, which is never empty. The organizational unit separates the clusters
// and other services that share one CA.
func verifyPeer(chain []*x509.Certificate, local *x509.Certificate, roots *x509.CertPool) error {
	options := x509.VerifyOptions{
		Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	remote := chain[0]
	if _, err := remote.Verify(options); err != nil {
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
