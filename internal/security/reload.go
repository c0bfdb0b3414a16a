package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
)

// reloader holds the parsed content of a group of files. It reads them again at each TLS
// handshake, which costs far less than the handshake, and parses them when they have changed.
type reloader[T any] struct {
	paths []string
	parse func(contents [][]byte) (T, error)

	mutex     sync.Mutex
	contents  [][]byte // Invariant: value is the result of parse(contents).
	value     T
	isFailing bool // The latest reload failed, and the failure has been logged.
}

func newReloader[T any](parse func([][]byte) (T, error), paths ...string) (*reloader[T], error) {
	files := &reloader[T]{paths: paths, parse: parse}
	return files, files.reloadLocked()
}

// getValue keeps the previous value while the files are invalid, as they are between the
// replacement of a certificate and that of its key.
func (r *reloader[T]) getValue() T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := r.reloadLocked()
	if err != nil && !r.isFailing {
		slog.Warn("TLS files are invalid; their previous content stays in use", "error", err)
	}
	r.isFailing = err != nil
	return r.value
}

func (r *reloader[T]) reloadLocked() (err error) {
	contents := make([][]byte, len(r.paths))
	for index, path := range r.paths {
		if contents[index], err = os.ReadFile(path); err != nil {
			return err
		}
	}
	if slices.EqualFunc(contents, r.contents, bytes.Equal) {
		return nil
	}
	value, err := r.parse(contents)
	if err != nil {
		return fmt.Errorf("load %s: %w", strings.Join(r.paths, " and "), err)
	}
	r.contents, r.value = contents, value
	return nil
}

func parseKeyPair(contents [][]byte) (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(contents[0], contents[1])
	return &certificate, err
}

func parseCertificatePool(contents [][]byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(contents[0]) {
		return nil, errors.New("no certificate in PEM format")
	}
	return pool, nil
}

// ReadCAFile returns the certificates in the PEM file at path.
func ReadCAFile(path string) (*x509.CertPool, error) {
	file, err := newReloader(parseCertificatePool, path)
	return file.value, err
}
