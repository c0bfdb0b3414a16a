package identity

import (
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
	// maxTokenCount bounds the tokens of a node ID. A disk whose token was evicted restarts as after a reboot.
	maxTokenCount = 64
)

// tokenDirectory holds the tokens and the marks of one node ID of one cluster name.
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

type listedToken struct {
	name string
	// isEarlier says that a release without host marks wrote the token.
	isEarlier bool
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
		if errors.Is(err, fs.ErrNotExist) { // Another process has evicted it.
			continue
		} else if err != nil {
			return nil, err
		}
		listed := listedToken{name: name}
		if token, err := readToken(file, name); err == nil { // Another disk's unreadable token sorts first.
			listed.tokenState = token.state
			listed.isEarlier = !token.isEmpty && (token.state.startNumber < firstMarkedStartNumber || slices.Contains(names, name+lineageSuffix))
		}
		if err := file.Close(); err != nil {
			return nil, err
		}
		tokens = append(tokens, listed)
	}
	slices.SortStableFunc(tokens, func(a, b listedToken) int { return cmp.Compare(a.startNumber, b.startNumber) })
	return tokens, nil
}

// evictOldTokens removes the least recently started tokens beyond maxTokenCount, and returns the number of the next start.
// It keeps those that are locked, and those with evidence that no mark has.
func (d tokenDirectory) evictOldTokens() (startNumber uint64, _ error) {
	listed, err := d.listTokens()
	if err != nil {
		return 0, err
	}
	startNumber = firstMarkedStartNumber
	for position, token := range listed {
		startNumber = max(startNumber, token.startNumber+1)
		isRevoked := token.startNumber > 0 && token.incarnation == membership.Incarnation{}
		if len(listed)-position < maxTokenCount || token.isEarlier || isRevoked {
			continue
		}
		path := filepath.Join(d.path, token.name)
		file, err := lockFile(d.fileSystem, path)
		if err == nil {
			err = errors.Join(d.removeToken(path), file.Close())
		}
		if err != nil && !errors.Is(err, filesystem.ErrLocked) && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return startNumber, nil
}
