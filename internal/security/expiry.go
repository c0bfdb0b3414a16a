package security

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"
)

// FindExpiringCertificate returns the first certificate to expire in the longest-lived chain from certificate to a CA in caFile.
// Without such a chain, now or when certificate was issued, it returns the leaf.
func FindExpiringCertificate(certificate *tls.Certificate, caFile string) *x509.Certificate {
	roots, err := ReadCAFile(caFile)
	if err != nil {
		return certificate.Leaf
	}
	presented, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return certificate.Leaf
	}
	options := newPeerVerifyOptions(presented, roots)
	var limits []*x509.Certificate
	for _, options.CurrentTime = range []time.Time{time.Now(), certificate.Leaf.NotBefore} {
		chains, _ := certificate.Leaf.Verify(options) // After an error there is no chain.
		for _, chain := range chains {
			limits = append(limits, slices.MinFunc(chain, compareExpiry))
		}
	}
	if len(limits) == 0 {
		return certificate.Leaf
	}
	return slices.MaxFunc(limits, compareExpiry)
}

func compareExpiry(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }
