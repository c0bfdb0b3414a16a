package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"path/filepath"
	"testing"
	"time"
)

func TestExpiryIsThatOfTheLongestLivedChain(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	key := ed25519.NewKeyFromSeed([]byte(sampleSecret))
	authority := &x509.Certificate{Subject: pkix.Name{CommonName: "CA"}, NotBefore: now.AddDate(0, 0, -9), IsCA: true, BasicConstraintsValid: true}
	template := &x509.Certificate{NotBefore: now.AddDate(0, 0, -5), NotAfter: now.AddDate(0, 0, 30), ExtKeyUsage: peerUsages}
	leaf := requireValue(x509.ParseCertificate(requireValue(x509.CreateCertificate(rand.Reader, template, authority, key.Public(), key))))
	for _, test := range []struct {
		authorityDays []int
		expectedDays  int
	}{{[]int{90}, 30}, {[]int{2}, 2}, {[]int{-1}, -1}, {[]int{-1, 20}, 20}, {nil, 30}} {
		var content []byte
		for _, dayCount := range test.authorityDays {
			authority.NotAfter = now.AddDate(0, 0, dayCount)
			encoded := requireValue(x509.CreateCertificate(rand.Reader, authority, authority, key.Public(), key))
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
		}
		caFile := writeFile(filepath.Join(t.TempDir(), "ca.pem"), content)
		actual := FindExpiringCertificate(&tls.Certificate{Certificate: [][]byte{leaf.Raw}, Leaf: leaf}, caFile).NotAfter
		if expected := now.AddDate(0, 0, test.expectedDays); !actual.Equal(expected) {
			t.Errorf("CAs that expire in %v days: expiry = %s, expected %s", test.authorityDays, actual, expected)
		}
	}
}
