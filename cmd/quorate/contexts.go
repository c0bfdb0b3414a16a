package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// namedContext is one entry of the file that --contexts names. An empty field takes the value of its flag.
type namedContext struct {
	URL          string `yaml:"url"`
	User         string `yaml:"user"`
	PasswordFile string `yaml:"password-file"`
	CAFile       string `yaml:"ca-file"`
}

// readContexts returns the flags of each context. A relative path starts at the directory of the file.
func (f *connectionFlags) readContexts() (map[string]*connectionFlags, error) {
	if f.contextsFile == "" {
		return nil, errors.New("--contexts or QUORATE_CONTEXTS must name the file of contexts")
	}
	file, err := os.Open(f.contextsFile)
	if err != nil {
		return nil, fmt.Errorf("--contexts: %w", err)
	}
	defer file.Close()
	var contexts map[string]namedContext
	decoder := yaml.NewDecoder(file)
	decoder.KnownFields(true)
	if err := decoder.Decode(&contexts); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("--contexts %s: %w", f.contextsFile, err)
	} else if len(contexts) == 0 || !errors.Is(decoder.Decode(new(any)), io.EOF) {
		return nil, fmt.Errorf("--contexts %s must be one YAML document with at least one context", f.contextsFile)
	}
	resolvePath := func(path string) string {
		if path == "" || filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(filepath.Dir(f.contextsFile), path)
	}
	flagsByName := map[string]*connectionFlags{}
	for name, entry := range contexts {
		urls := strings.Fields(strings.ReplaceAll(entry.URL, ",", " "))
		if len(urls) == 0 {
			return nil, fmt.Errorf("context %q in %s has no url", name, f.contextsFile)
		}
		flagsByName[name] = &connectionFlags{
			urls: urls, user: cmp.Or(entry.User, f.user), passwordFile: cmp.Or(resolvePath(entry.PasswordFile), f.passwordFile),
			caFile: cmp.Or(resolvePath(entry.CAFile), f.caFile), retryTimeout: f.retryTimeout,
		}
	}
	return flagsByName, nil
}

// selectContext refuses --url, since either could come from a forgotten variable and name the wrong cluster.
func (f *connectionFlags) selectContext() (*connectionFlags, error) {
	if f.urlFlag.Changed {
		return nil, errors.New("--context and --url exclude each other; check QUORATE_CONTEXT and QUORATE_URL too")
	}
	contexts, err := f.readContexts()
	if err == nil && contexts[f.contextName] == nil {
		err = fmt.Errorf("%s has no context %q, only %s", f.contextsFile, f.contextName, strings.Join(slices.Sorted(maps.Keys(contexts)), ", "))
	}
	return contexts[f.contextName], err
}
