package identity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/storage/filesystem"
)

const (
	tokenSuffix = ".token"
	evictedName = "evicted"
	// A node ID keeps maxTokenCount tokens of two pages each, and after those only their names, up to
	// maxEvictedBytes: 3 MiB of tmpfs for its last 27,000 wipes on one host.
	maxTokenCount   = 256
	maxEvictedBytes = 1 << 20
)

// tokenDirectory holds the tokens of one node ID of one cluster. A wiped disk's token must stay: it is
// what reveals a later restore of that disk's image.
type tokenDirectory struct {
	fileSystem filesystem.FileSystem
	path       string
}

func newTokenDirectory(config Config) tokenDirectory {
	name := fmt.Sprintf("%016x", xxh3.HashString(config.ClusterName+"\x00"+string(config.NodeID)))
	return tokenDirectory{config.Runtime, filepath.Join(config.RuntimeDirectory, name)}
}

func getTokenName(lineage membership.Lineage) string { return lineage[0].String() + tokenSuffix }

// lockToken locks and reads the named token, creating an empty one if there is none.
func (d tokenDirectory) lockToken(name string) (*tokenFile, error) {
	path := filepath.Join(d.path, name)
	file, err := lockFile(d.fileSystem, path)
	if err != nil {
		return nil, fmt.Errorf("open the continuity token, which only one copy of a data directory can use at a time: %w", err)
	}
	token, err := readToken(file, path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return token, nil
}

func (d tokenDirectory) readEvictedNames() ([]byte, error) {
	content, err := filesystem.ReadFile(d.fileSystem, filepath.Join(d.path, evictedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func (d tokenDirectory) isEvicted(name string) (bool, error) {
	names, err := d.readEvictedNames()
	return bytes.Contains(names, []byte(name)), err
}

type listedToken struct {
	name    string
	isEmpty bool
	tokenState
}

// listTokens returns the tokens, least recently started first.
func (d tokenDirectory) listTokens() ([]listedToken, error) {
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return nil, err
	}
	var tokens []listedToken
	for _, name := range names {
		if !strings.HasSuffix(name, tokenSuffix) {
			continue
		}
		file, err := d.fileSystem.Open(filepath.Join(d.path, name), filesystem.ReadOnly)
		if err != nil {
			return nil, err
		}
		listed := listedToken{name: name}
		if token, err := readToken(file, name); err == nil { // Another disk's unreadable token sorts first.
			listed.tokenState, listed.isEmpty = token.state, token.isEmpty
		}
		if err := file.Close(); err != nil {
			return nil, err
		}
		tokens = append(tokens, listed)
	}
	slices.SortStableFunc(tokens, func(a, b listedToken) int { return cmp.Compare(a.startNumber, b.startNumber) })
	return tokens, nil
}

// evictToken records the token's name and then removes it, unless a process holds it.
func (d tokenDirectory) evictToken(name string) error {
	path := filepath.Join(d.path, name)
	file, err := lockFile(d.fileSystem, path)
	if errors.Is(err, filesystem.ErrLocked) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	names, err := d.readEvictedNames()
	if err != nil {
		return err
	}
	names = append(names, name+"\n"...)
	names = names[max(0, len(names)-maxEvictedBytes):]
	if err := filesystem.ReplaceFile(d.fileSystem, filepath.Join(d.path, evictedName), names); err != nil {
		return err
	}
	return errors.Join(d.removeOptionalFile(d.getLineagePath(name)), d.removeOptionalFile(d.getProgressPath(name)), d.fileSystem.Remove(path))
}
