package security

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
)

// peerCredential is a certificate to present, and the authorities of the peers that share it.
type peerCredential struct {
	getCertificate func() *tls.Certificate
	getRoots       func() *x509.CertPool
	// serverName identifies a derived credential in a ClientHello. It is empty for an operator's.
	serverName string
}

func loadPeerCredential(options PeerTLSOptions) (*peerCredential, error) {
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
	return &peerCredential{getCertificate: keyPair.getValue, getRoots: roots.getValue}, nil
}

// derivePeerCredential returns nil if secretFile is empty.
func derivePeerCredential(secretFile string) (*peerCredential, error) {
	if secretFile == "" {
		return nil, nil
	}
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
	roots := x509.NewCertPool()
	roots.AddCert(issuer.certificate)
	return &peerCredential{
		getCertificate: func() *tls.Certificate { return certificate }, getRoots: func() *x509.CertPool { return roots },
		serverName: fmt.Sprintf("ca-%.8x.invalid", sha256.Sum256(issuer.certificate.RawSubject)),
	}, err
}

func (c *peerCredential) verifyChain(chain []*x509.Certificate) error {
	return verifyPeer(chain, c.getCertificate().Leaf, c.getRoots())
}
