package archive

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

const (
	objectMagic   = "QARC"
	formatVersion = 1
	headerBytes   = len(objectMagic) + 2
	saltBytes     = 32
	tagBytes      = 16
	checksumBytes = 8
)

// The last byte of the header.
const (
	cipherNone = iota
	cipherAESGCM
)

// ErrWrongKey is wrapped by the error for an intact object that the given key, or no key, cannot open.
var ErrWrongKey = errors.New("--archive-key-file does not match the archive")

// computeChecksum covers name, so that an object is valid under no other name and in no other history.
func computeChecksum(name string, object []byte) uint64 {
	return xxh3.HashSeed(object, xxh3.HashString(name))
}

// newObjectCipher derives a key that encrypts one object only, so the nonce is constant.
func newObjectCipher(key, salt []byte) (aead cipher.AEAD, nonce []byte) {
	// These calls fail only for an invalid length.
	objectKey, _ := hkdf.Key(sha256.New, key, salt, "quorate archive 1", 32)
	block, _ := aes.NewCipher(objectKey)
	aead, _ = cipher.NewGCM(block)
	return aead, make([]byte, aead.NonceSize())
}

func sealObject(key []byte, name string, content []byte) []byte {
	object := append(make([]byte, 0, headerBytes+saltBytes+len(content)+tagBytes+checksumBytes), objectMagic...)
	if len(key) == 0 {
		object = append(append(object, formatVersion, cipherNone), content...)
	} else {
		salt := make([]byte, saltBytes)
		rand.Read(salt)
		aead, nonce := newObjectCipher(key, salt)
		object = aead.Seal(append(append(object, formatVersion, cipherAESGCM), salt...), nonce, content, []byte(name))
	}
	return binary.LittleEndian.AppendUint64(object, computeChecksum(name, object))
}

// openObject returns the content of object, which it may overwrite.
func openObject(key []byte, name string, object []byte) ([]byte, error) {
	end := len(object) - checksumBytes
	if end < headerBytes || !bytes.HasPrefix(object, []byte(objectMagic)) ||
		binary.LittleEndian.Uint64(object[end:]) != computeChecksum(name, object[:end]) {
		return nil, newDamageError("object %s does not match its checksum", name)
	}
	version, cipherKind, body := object[headerBytes-2], object[headerBytes-1], object[headerBytes:end]
	switch {
	case version != formatVersion || cipherKind > cipherAESGCM:
		return nil, fmt.Errorf("object %s has format version %d and cipher %d; this release reads version %d", name, version, cipherKind, formatVersion)
	case cipherKind == cipherNone && len(key) == 0:
		return body, nil
	case cipherKind == cipherNone:
		return nil, fmt.Errorf("%w: object %s is not encrypted", ErrWrongKey, name)
	case len(key) == 0:
		return nil, fmt.Errorf("%w: object %s is encrypted, and no key was given", ErrWrongKey, name)
	case len(body) < saltBytes:
		return nil, newDamageError("object %s has no salt", name)
	}
	aead, nonce := newObjectCipher(key, body[:saltBytes])
	content, err := aead.Open(body[saltBytes:saltBytes], nonce, body[saltBytes:], []byte(name))
	if err != nil {
		return nil, fmt.Errorf("%w: object %s was encrypted with another key, or altered", ErrWrongKey, name)
	}
	return content, nil
}
