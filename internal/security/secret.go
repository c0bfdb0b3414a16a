package security

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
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

// ReadPasswordFile returns the password or secret in the file at path. Text is UTF-8, or UTF-16 with
// a byte order mark; blank lines and the white space around each line do not count. Other content
// counts in full, except for trailing line ends. An empty result is an error.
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
	password, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(content))
	switch {
	case err != nil:
		return "", fmt.Errorf("decode file %s: %w", path, err)
	case !utf8.ValidString(password):
		password = strings.TrimRight(password, "\r\n")
	case strings.Contains(password, "\x00"):
		return "", fmt.Errorf("file %s holds text with NUL bytes; save it as UTF-8", path)
	default:
		password = trimLines(password)
	}
	if password == "" {
		return "", fmt.Errorf("file %s is empty", path)
	}
	return password, nil
}

func trimLines(text string) string {
	var lines []string
	for line := range strings.Lines(strings.ReplaceAll(text, "\r", "\n")) {
		if trimmed := strings.TrimSpace(line); trimmed != "" {
			lines = append(lines, trimmed)
		}
	}
	return strings.Join(lines, "\n")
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
