// Package docs_test checks the Markdown files of the repository.
package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`(?m)(?:\]\(|^\[[^\]]*\]: )([^)\s]+)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// anchorPunctuation is what GitHub removes from a heading to make its anchor.
	anchorPunctuation = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)
	// referencePattern matches a page that a comment or message names by its path from the repository's root.
	referencePattern = regexp.MustCompile(`(?:^|[\s("])((?:docs|journal)/[a-z0-9/-]+\.md)`)
)

func listFiles(t *testing.T, extension string) (names []string) {
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "node_modules" || entry.Name() == ".git") && entry.IsDir() {
			return fs.SkipDir
		}
		if path.Ext(name) == extension {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func readFile(t *testing.T, name string) string {
	content, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return string(content)
}

func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestEveryLinkHasItsTarget(t *testing.T) {
	for _, name := range listFiles(t, ".md") {
		prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(readFile(t, name), ""), "")
		for _, link := range linkPattern.FindAllStringSubmatch(prose, -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			relativePath, anchor, _ := strings.Cut(link[1], "#")
			target := name
			if relativePath != "" {
				target = path.Join(path.Dir(name), relativePath)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", name, link[1], err)
			} else if anchor != "" && !slices.Contains(listAnchors(readFile(t, target)), anchor) {
				t.Errorf("%s links to %s, and that page has no such heading", name, link[1])
			}
		}
	}
}

func TestEveryPageThatTheCodeNamesExists(t *testing.T) {
	for _, name := range listFiles(t, ".go") {
		for _, reference := range referencePattern.FindAllStringSubmatch(readFile(t, name), -1) {
			if _, err := fs.Stat(repository, reference[1]); err != nil {
				t.Errorf("%s names %s: %v", name, reference[1], err)
			}
		}
	}
}
