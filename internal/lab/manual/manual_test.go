// Package manual_test keeps the project's pages from reaching a reader with half of one shown as code, or with links that lead nowhere.
package manual_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func TestEveryFenceIsClosedAndEveryLinkLeadsSomewhere(t *testing.T) {
	for _, fault := range faultsIn(t, os.DirFS("../../..")) {
		t.Error(fault)
	}
}

func TestEachKindOfFaultIsFound(t *testing.T) {
	require.Equal(t, []string{
		"a.md: the link gone.md leads to no file",
		"a.md: the link docs/b.md#gone leads to no heading",
		"a.md: the link #twice-2 leads to no heading",
		"docs/b.md:3: the code fence is not closed",
		"docs/c.md:2: the code fence is not closed",
	}, faultsIn(t, fstest.MapFS{
		"a.md": {Data: []byte("# Twice\n# Twice\n[1](gone.md) [2](docs/b.md#gone) [3](#twice-2)\n\n" +
			"[4](#twice-1) [5](docs/b.md#a-nodes-dir) [6](docs) [7](https://example.com/x) `[8](code)`\n```sh\n[9](code)\n```\n")},
		"docs/b.md": {Data: []byte("# A node's `dir`\n[up](../a.md)\n```\nno end\n")},
		"docs/c.md": {Data: []byte("no beginning\n```\nprose\n```sh\ncode\n```\n")},
	}))
}

// A page is what a reader's browser makes of a file.
type page struct {
	anchors, links []string
	// open has the lines of the code fences that are not closed.
	open []int
}

func faultsIn(t *testing.T, files fs.FS) (faults []string) {
	var names []string
	pages := map[string]page{}
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && entry.Name() == ".git":
			return fs.SkipDir
		case path.Ext(name) == ".md":
			var source []byte
			source, err = fs.ReadFile(files, name)
			names, pages[name] = append(names, name), parse(source)
		}
		return err
	}))
	require.NotEmpty(t, names)
	for _, name := range names {
		for _, line := range pages[name].open {
			faults = append(faults, fmt.Sprintf("%s:%d: the code fence is not closed", name, line))
		}
		for _, link := range pages[name].links {
			u, err := url.Parse(link)
			require.NoError(t, err, name)
			if u.IsAbs() {
				continue
			}
			target := name
			if u.Path != "" {
				target = path.Join(path.Dir(name), u.Path)
			}
			if _, err := fs.Stat(files, target); err != nil {
				faults = append(faults, fmt.Sprintf("%s: the link %s leads to no file", name, link))
			} else if p, isPage := pages[target]; isPage && u.Fragment != "" && !slices.Contains(p.anchors, u.Fragment) {
				faults = append(faults, fmt.Sprintf("%s: the link %s leads to no heading", name, link))
			}
		}
	}
	return faults
}

func parse(source []byte) (p page) {
	root := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	seen := map[string]int{}
	_ = ast.Walk(root, func(n ast.Node, entering bool) (ast.WalkStatus, error) { // it returns no error
		if !entering {
			return ast.WalkContinue, nil
		}
		switch n := n.(type) {
		case *ast.Link:
			p.links = append(p.links, string(n.Destination))
		case *ast.Image:
			p.links = append(p.links, string(n.Destination))
		case *ast.Heading:
			anchor := anchorOf(wordsOf(n, source))
			if seen[anchor]++; seen[anchor] > 1 {
				anchor = fmt.Sprintf("%s-%d", anchor, seen[anchor]-1)
			}
			p.anchors = append(p.anchors, anchor)
		case *ast.FencedCodeBlock:
			if !isClosed(n.Lines(), source) {
				p.open = append(p.open, 1+bytes.Count(source[:n.Pos()], []byte("\n")))
			}
		}
		return ast.WalkContinue, nil
	})
	return p
}

var fence = regexp.MustCompile("^[ >]*```")

// isClosed reports whether a fence follows a block's lines, and none is among them. One that is was meant to open the next block.
func isClosed(lines *text.Segments, source []byte) bool {
	all := lines.Sliced(0, lines.Len())
	return len(all) > 0 && fence.Match(source[all[len(all)-1].Stop:]) &&
		!slices.ContainsFunc(all, func(line text.Segment) bool { return fence.Match(line.Value(source)) })
}

func wordsOf(n ast.Node, source []byte) (words string) {
	if leaf, ok := n.(*ast.Text); ok {
		return string(leaf.Value(source))
	}
	for child := n.FirstChild(); child != nil; child = child.NextSibling() {
		words += wordsOf(child, source)
	}
	return words
}

var punctuation = regexp.MustCompile(`[^\pL\pN _-]`)

// anchorOf returns the name that GitHub gives a heading.
func anchorOf(heading string) string {
	return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}
