package security

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"strings"
)

const (
	// MinSecretBytes is the length of the shortest cluster secret that is accepted.
	MinSecretBytes     = 32
	maxSecretFileBytes = 4096
)

// GenerateSecret returns a new cluster secret: 256 random bits in hexadecimal.
func GenerateSecret() string {
	secret := make([]byte, 32)
	rand.Read(secret)
	return hex.EncodeToString(secret)
}

// ReadPasswordFile returns the content of the file at path without a byte order mark and without
// trailing line ends. An empty file is an error.
func ReadPasswordFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxSecretFileBytes+1))
	if err != nil {
		return "", err
	}
	if len(content) > maxSecretFileBytes {
		return "", fmt.Errorf("file %s exceeds %d bytes", path, maxSecretFileBytes)
	}
	password := strings.TrimRight(strings.TrimPrefix(string(content), "\uFEFF"), "\r\n")
	if password == "" {
		return "", fmt.Errorf("file %s is empty", path)
	}
	return password, nil
}

func readSecretFile(path string) ([]byte, error) {
	secret, err := ReadPasswordFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster secret: %w", err)
	}
	if len(secret) < MinSecretBytes {
		return nil, fmt.Errorf("cluster secret in %s has %d bytes, expected at least %d; create one with `quorate secret generate FILE`",
			path, len(secret), MinSecretBytes)
	}
	return []byte(secret), nil
}
