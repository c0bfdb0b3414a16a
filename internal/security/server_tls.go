package security

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

// Some browsers refuse a long-lived server certificate even from a private CA, so a derived
// certificate is valid for a year and is renewed in memory.
const (
	serverCertificateLifetime = 365 * 24 * time.Hour
	maxClientClockSkew        = 24 * time.Hour
)

// ServerTLSOptions name the source of the certificate that clients see: the cluster secret, or an
// operator's certificate and key, which take precedence.
type ServerTLSOptions struct {
	SecretFile               string
	CertificateFile, KeyFile string
	// Addresses are the HOST:PORT addresses that clients dial; empty ones are ignored. A derived
	// certificate names their hosts, localhost, 127.0.0.1 and ::1.
	Addresses []string
	// Hosts are further names or IP addresses for a derived certificate, such as a load balancer's.
	Hosts []string
}

// NewServerTLS returns the TLS configuration of the client-facing listeners, or nil if options
// names no file. An operator's files are reloaded at each handshake.
func NewServerTLS(options ServerTLSOptions) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	switch {
	case options.CertificateFile != "" && options.KeyFile != "":
		keyPair, err := newReloader(parseKeyPair, options.CertificateFile, options.KeyFile)
		if err != nil {
			return nil, err
		}
		config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return keyPair.getValue(), nil }
	case options.CertificateFile != "" || options.KeyFile != "":
		return nil, fmt.Errorf("client TLS needs a certificate file and a key file, received %q and %q",
			options.CertificateFile, options.KeyFile)
	case options.SecretFile != "":
		renewer, err := newCertificateRenewer(options)
		if err != nil {
			return nil, err
		}
		config.GetCertificate = renewer.getCertificate
	default:
		return nil, nil
	}
	return config, nil
}

// certificateRenewer issues a new server certificate when half the lifetime of the last has passed.
type certificateRenewer struct {
	issuer *authority

	mutex    sync.Mutex
	template x509.Certificate
	current  *tls.Certificate
}

func newCertificateRenewer(options ServerTLSOptions) (*certificateRenewer, error) {
	issuer, err := deriveAuthority(options.SecretFile, purposeServer)
	if err != nil {
		return nil, err
	}
	hosts, err := listHosts(options.Addresses)
	if err != nil {
		return nil, err
	}
	template := x509.Certificate{
		Subject: pkix.Name{CommonName: "Quorate node"}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range append(hosts, options.Hosts...) {
		if ip := net.ParseIP(host); ip == nil {
			template.DNSNames = append(template.DNSNames, host)
		} else if !ip.IsUnspecified() {
			template.IPAddresses = append(template.IPAddresses, ip)
		}
	}
	renewer := &certificateRenewer{issuer: issuer, template: template}
	_, err = renewer.getCertificate(nil)
	return renewer, err
}

func listHosts(addresses []string) ([]string, error) {
	hosts := []string{"localhost", "127.0.0.1", "::1"}
	for _, address := range addresses {
		if address == "" {
			continue
		}
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		if host != "" && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts, nil
}

func (r *certificateRenewer) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current == nil || time.Now().Before(r.current.Leaf.NotBefore) || time.Until(r.current.Leaf.NotAfter) < serverCertificateLifetime/2 {
		r.template.NotBefore = time.Now().Add(-maxClientClockSkew)
		r.template.NotAfter = time.Now().Add(serverCertificateLifetime)
		certificate, err := r.issuer.issueCertificate(r.template)
		if err != nil {
			return nil, err
		}
		r.current = certificate
	}
	return r.current, nil
}
