package security

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

func TestCertificateThatIsNotYetValidIsRenewed(t *testing.T) {
	renewer, err := newCertificateRenewer(ServerTLSOptions{SecretFile: writeSecretFile(t, strings.Repeat("0123456789abcdef", 4))})
	require.NoError(t, err)
	renewer.template.NotBefore = time.Now().AddDate(0, 0, 1)
	renewer.current, err = renewer.issuer.issueCertificate(renewer.template)
	require.NoError(t, err)
	certificate, err := renewer.getCertificate(nil)
	if require.NoError(t, err); certificate.Leaf.NotBefore.After(time.Now()) {
		t.Fatalf("NotBefore is %v, expected a past time", certificate.Leaf.NotBefore)
	}
}
