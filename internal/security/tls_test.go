package security

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

const sampleSecret = "0123456789abcdef0123456789abcdef"

var peerUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func writeFile(path string, content []byte) string {
	return requireValue(path, os.WriteFile(path, content, 0o600))
}

func writeSecretFile(t *testing.T, secret string) string {
	return writeFile(filepath.Join(t.TempDir(), "secret"), []byte(secret))
}

// writeOperatorFiles writes the files of a certificate from the CA that secret determines.
func writeOperatorFiles(t *testing.T, directory, secret, unit string, usages ...x509.ExtKeyUsage) PeerTLSOptions {
	issuer := requireValue(deriveAuthority(writeSecretFile(t, secret), "operator"))
	issued := requireValue(issuer.issueCertificate(x509.Certificate{
		Subject: pkix.Name{OrganizationalUnit: []string{unit}}, NotAfter: authorityNotAfter, ExtKeyUsage: usages,
	}))
	writePEM := func(name, blockType string, content []byte) string {
		return writeFile(filepath.Join(directory, name), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
	}
	return PeerTLSOptions{
		CAFile:          writePEM("ca.pem", "CERTIFICATE", issuer.certificate.Raw),
		CertificateFile: writePEM("certificate.pem", "CERTIFICATE", issued.Leaf.Raw),
		KeyFile:         writePEM("key.pem", "PRIVATE KEY", requireValue(x509.MarshalPKCS8PrivateKey(issued.PrivateKey))),
	}
}

func expectHandshake(t *testing.T, description string, clientConfig, serverConfig *tls.Config, expectsSuccess bool) {
	t.Helper()
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := tls.Client(requireValue(net.Dial("tcp", listener.Addr().String())), clientConfig)
	defer client.Close()
	server := tls.Server(requireValue(listener.Accept()), serverConfig)
	defer server.Close()
	serverErr := make(chan error, 1)
	go func() { serverErr <- server.Handshake() }()
	if err := errors.Join(client.Handshake(), <-serverErr); (err == nil) != expectsSuccess {
		t.Errorf("%s: handshake error %v, expected success: %t", description, err, expectsSuccess)
	}
}

// expectNoPeer checks that peer refuses the certificates both when it dials and when it accepts.
func expectNoPeer(t *testing.T, description string, peer, source *tls.Config) {
	t.Helper()
	other := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{*requireValue(source.GetCertificate(nil))}}
	expectHandshake(t, description+" dials", other, peer, false)
	expectHandshake(t, description+" accepts", peer, other, false)
}

func TestOnlyTheSameSecretMakesPeers(t *testing.T) {
	newPeer := func(secret string) *tls.Config {
		return requireValue(NewPeerTLS(PeerTLSOptions{SecretFile: writeSecretFile(t, secret)}))
	}
	peer := newPeer(sampleSecret)
	for _, variant := range []string{sampleSecret, sampleSecret + "\n", "\uFEFF" + sampleSecret + "\r\n"} {
		expectHandshake(t, fmt.Sprintf("secret %q", variant), newPeer(variant), peer, true)
	}
	expectNoPeer(t, "other secret", peer, newPeer(GenerateSecret()))
	expectNoPeer(t, "client-facing certificate", peer,
		requireValue(NewServerTLS(ServerTLSOptions{SecretFile: writeSecretFile(t, sampleSecret)})))
	expectHandshake(t, "no certificate", &tls.Config{InsecureSkipVerify: true}, peer, false)
}

// A change of the derivation would split a cluster during a rolling upgrade.
func TestDerivedAuthorityIsStable(t *testing.T) {
	secretFile := writeSecretFile(t, sampleSecret)
	certificate := requireValue(deriveAuthority(secretFile, purposePeer)).certificate
	const expected = "b86ac40346d25c6a12c1ece1786bf19c944c746b16f4014d4797df7d68d00d9d"
	if actual := fmt.Sprintf("%x",
		sha256.Sum256(append(bytes.Clone(certificate.RawSubject), certificate.RawSubjectPublicKeyInfo...))); actual != expected {
		t.Errorf("digest of subject and key = %s, expected %s", actual, expected)
	}
	if first, second := requireValue(ExportCA(secretFile)), requireValue(ExportCA(secretFile)); !bytes.Equal(first, second) {
		t.Errorf("two exports differ:\n%s%s", first, second)
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	notPEM := writeSecretFile(t, sampleSecret)
	for name, options := range map[string]PeerTLSOptions{
		"short secret":   {SecretFile: writeSecretFile(t, sampleSecret[1:]+"\n")},
		"empty secret":   {SecretFile: writeSecretFile(t, "")},
		"long secret":    {SecretFile: writeSecretFile(t, string(make([]byte, maxSecretFileBytes+1)))},
		"missing key":    {SecretFile: notPEM, CAFile: notPEM, CertificateFile: notPEM},
		"not PEM":        {CAFile: notPEM, CertificateFile: notPEM, KeyFile: notPEM},
		"missing secret": {SecretFile: filepath.Join(t.TempDir(), "missing")},
	} {
		_, peerErr := NewPeerTLS(options)
		_, serverErr := NewServerTLS(ServerTLSOptions{
			SecretFile: options.SecretFile, CertificateFile: options.CertificateFile, KeyFile: options.KeyFile,
		})
		if peerErr == nil || serverErr == nil {
			t.Errorf("%s: peer error %v and server error %v, expected two errors", name, peerErr, serverErr)
		}
	}
}

func TestExportedCAVerifiesOnlyTheListedHosts(t *testing.T) {
	secretFile := writeSecretFile(t, sampleSecret)
	server := requireValue(NewServerTLS(ServerTLSOptions{
		SecretFile: secretFile, Addresses: []string{"", ":4001", "n1.test:4001", "127.0.0.9:4003"}, Hosts: []string{"service.test"},
	}))
	roots := requireValue(ReadCAFile(writeFile(secretFile+".pem", requireValue(ExportCA(secretFile)))))
	for host, isListed := range map[string]bool{
		"localhost": true, "n1.test": true, "service.test": true, "127.0.0.9": true, "n2.test": false,
	} {
		expectHandshake(t, host, &tls.Config{RootCAs: roots, ServerName: host}, server, isListed)
	}
}

func TestDerivedServerCertificateIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := requireValue(NewServerTLS(ServerTLSOptions{SecretFile: writeSecretFile(t, sampleSecret)}))
		time.Sleep(2 * serverCertificateLifetime)
		if expiry := requireValue(server.GetCertificate(nil)).Leaf.NotAfter; !expiry.After(time.Now()) {
			t.Errorf("certificate expired at %v, before %v", expiry, time.Now())
		}
	})
}

func TestSharedOperatorCAAdmitsOnlyPeerCertificatesOfTheSameUnit(t *testing.T) {
	peer := requireValue(NewPeerTLS(writeOperatorFiles(t, t.TempDir(), sampleSecret, "freight", peerUsages...)))
	for name, files := range map[string]PeerTLSOptions{
		"other unit":   writeOperatorFiles(t, t.TempDir(), sampleSecret, "billing", peerUsages...),
		"server usage": writeOperatorFiles(t, t.TempDir(), sampleSecret, "freight", x509.ExtKeyUsageServerAuth),
		"client usage": writeOperatorFiles(t, t.TempDir(), sampleSecret, "freight", x509.ExtKeyUsageClientAuth),
		"no usage":     writeOperatorFiles(t, t.TempDir(), sampleSecret, "freight"),
	} {
		expectNoPeer(t, name, peer,
			requireValue(NewServerTLS(ServerTLSOptions{CertificateFile: files.CertificateFile, KeyFile: files.KeyFile})))
	}
}

func TestOperatorFilesAreReloaded(t *testing.T) {
	firstDirectory, secondDirectory, newSecret := t.TempDir(), t.TempDir(), GenerateSecret()
	files := writeOperatorFiles(t, firstDirectory, sampleSecret, "freight", peerUsages...)
	first := requireValue(NewPeerTLS(files))
	second := requireValue(NewPeerTLS(writeOperatorFiles(t, secondDirectory, sampleSecret, "freight", peerUsages...)))
	server := requireValue(NewServerTLS(ServerTLSOptions{CertificateFile: files.CertificateFile, KeyFile: files.KeyFile}))
	writeFile(files.KeyFile, nil)
	expectHandshake(t, "half-written key", first, second, true)
	writeOperatorFiles(t, firstDirectory, newSecret, "freight", peerUsages...)
	expectHandshake(t, "one peer with the new CA", first, second, false)
	writeOperatorFiles(t, secondDirectory, newSecret, "freight", peerUsages...)
	expectHandshake(t, "both peers with the new CA", first, second, true)
	expectHandshake(t, "server with the new CA", second, server, true)
}

func TestEachStepOfARotationReachesOnlyItsNeighbors(t *testing.T) {
	oldSecretFile := writeSecretFile(t, sampleSecret)
	for name, target := range map[string]PeerTLSOptions{
		"secret":     {SecretFile: writeSecretFile(t, GenerateSecret())},
		"private CA": writeOperatorFiles(t, t.TempDir(), GenerateSecret(), "freight", peerUsages...),
	} {
		before, after := requireValue(NewPeerTLS(PeerTLSOptions{SecretFile: oldSecretFile})), requireValue(NewPeerTLS(target))
		target.PreviousSecretFile = oldSecretFile
		during := requireValue(NewPeerTLS(target))
		for step, other := range []*tls.Config{before, during, after} {
			expectHandshake(t, fmt.Sprint(name, ": dial step ", step), during, other, true)
			expectHandshake(t, fmt.Sprint(name, ": accept step ", step), other, during, true)
		}
		expectNoPeer(t, name+": retired secret", after, before)
		expectNoPeer(t, name+": third secret", during, requireValue(NewPeerTLS(PeerTLSOptions{SecretFile: writeSecretFile(t, GenerateSecret())})))
	}
}
