package localcluster

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"

	"quorate/client"
	"quorate/internal/security"
)

// prepareCredentials writes a secure cluster's secret, CA certificate and administrator password. Persistent
// data keeps the password that it once received, and requires it without TLS too.
func (c *Cluster) prepareCredentials() error {
	keptPassword, err := os.ReadFile(c.PasswordPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if c.password = string(keptPassword); !c.options.Secure {
		return nil
	}
	c.password = cmp.Or(c.password, rand.Text())
	err = errors.Join(
		os.WriteFile(c.PasswordPath(), []byte(c.password), 0o600),
		os.WriteFile(c.SecretPath(), []byte(security.GenerateSecret()), 0o600))
	if err != nil {
		return err
	}
	certificatePEM, err := security.ExportCA(c.SecretPath())
	if err != nil {
		return err
	}
	c.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	c.tlsConfig.RootCAs.AppendCertsFromPEM(certificatePEM)
	return os.WriteFile(c.CAPath(), certificatePEM, 0o644)
}

// GetClientOptions returns the options of a client of the nodes' current addresses, with the
// credentials that the cluster requires.
func (c *Cluster) GetClientOptions() client.Options {
	return client.Options{URLs: c.URLs(), Password: c.password, TLSConfig: c.TLSConfig()}
}

// Password returns the password of api.DefaultUser, which is empty unless the cluster is or was secure.
func (c *Cluster) Password() string { return c.password }

// TLSConfig returns a client configuration that trusts the cluster's CA, or nil unless the cluster
// is secure.
func (c *Cluster) TLSConfig() *tls.Config { return c.tlsConfig.Clone() }

// PasswordPath returns the path of a secure cluster's --admin-password-file.
func (c *Cluster) PasswordPath() string { return filepath.Join(c.directory, "password") }

// SecretPath returns the path of a secure cluster's --cluster-secret-file.
func (c *Cluster) SecretPath() string { return filepath.Join(c.directory, "secret") }

// CAPath returns the path of a secure cluster's CA certificate in PEM format.
func (c *Cluster) CAPath() string { return filepath.Join(c.directory, "ca.pem") }
