// Package docs_test checks the Markdown pages of the manual.
package docs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?s)```.*?```")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// punctuationPattern matches what an anchor omits from its heading.
	punctuationPattern = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)
)

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "web/*.md", "docs/*.md", "docs/*/*.md"} {
		pages, err := filepath.Glob(filepath.Join("../..", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
				relativePath, anchor, hasAnchor := strings.Cut(link[1], "#")
				target := page
				if relativePath != "" {
					target = filepath.Join(filepath.Dir(page), relativePath)
				}
				if _, err := os.Stat(target); assert.NoError(t, err, "%s links to %s", page, link[1]) && hasAnchor {
					assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", page, link[1])
				}
			}
		}
	}
}
