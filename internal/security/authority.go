package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"time"
)

// One secret yields two unrelated certificate authorities, so a certificate that clients see is no
// peer credential. The purposes are inputs of the key derivation and cannot change.
const (
	purposePeer   = "peer"
	purposeServer = "server"
)

// A derived authority is valid for as long as its secret is in use, whatever a node's clock says.
var (
	authorityNotBefore = time.Unix(0, 0)
	authorityNotAfter  = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// authority is a certificate authority whose key and certificate are a pure function of a secret.
type authority struct {
	key         *ecdsa.PrivateKey
	certificate *x509.Certificate
}

// ExportCA returns, in PEM format, the certificate with which clients verify the nodes that use
// the cluster secret in secretFile. It is not secret.
func ExportCA(secretFile string) ([]byte, error) {
	issuer, err := deriveAuthority(secretFile, purposeServer)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.certificate.Raw}), nil
}

func deriveAuthority(secretFile, purpose string) (*authority, error) {
	secret, err := readSecretFile(secretFile)
	if err != nil {
		return nil, err
	}
	key, err := derivePrivateKey(secret, purpose)
	if err != nil {
		return nil, fmt.Errorf("derive %s CA key: %w", purpose, err)
	}
	publicKey, err := key.PublicKey.Bytes()
	if err != nil {
		return nil, fmt.Errorf("encode %s CA key: %w", purpose, err)
	}
	// The fingerprint keeps the subjects of several clusters distinct in one trust store.
	fingerprint := sha256.Sum256(publicKey)
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: fmt.Sprintf("Quorate %s CA %x", purpose, fingerprint[:8])},
		NotBefore:             authorityNotBefore,
		NotAfter:              authorityNotAfter,
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	// Without a random source, ECDSA signs deterministically (RFC 6979).
	encoded, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create %s CA certificate: %w", purpose, err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &authority{key: key, certificate: certificate}, err
}

// derivePrivateKey reduces 320 derived bits to a P-256 scalar, which leaves a negligible bias.
func derivePrivateKey(secret []byte, purpose string) (*ecdsa.PrivateKey, error) {
	material, err := hkdf.Key(sha256.New, secret, nil, "quorate v1 "+purpose+" CA", 40)
	if err != nil {
		return nil, err
	}
	scalar := new(big.Int).SetBytes(material)
	scalar.Mod(scalar, elliptic.P256().Params().N)
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar.FillBytes(make([]byte, 32)))
}

// issueCertificate signs template for a new key that exists only in memory.
func (a *authority) issueCertificate(template x509.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key for %s: %w", template.Subject, err)
	}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.BasicConstraintsValid = true
	encoded, err := x509.CreateCertificate(rand.Reader, &template, a.certificate, key.Public(), a.key)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %s: %w", template.Subject, err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
