package links

import (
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
	"unicode/utf8"

	"github.com/google/go-cmp/cmp"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var (
	ignoredFolders = []string{".git", "bin", "tallow-data", "node_modules", "__pycache__"}
	// mention is how code and plain text name a page: by its path from the root.
	mention     = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md(#[\w-]+)?`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
	markdown    = goldmark.New(goldmark.WithExtensions(extension.Table)).Parser()
)

type link struct{ from, file, anchor string }

// A site has a tree's links, and its headings as FILE#ANCHOR.
type site struct {
	links    []link
	headings map[string]bool
}

func (s *site) addFile(name string, source []byte) error {
	if !utf8.Valid(source) {
		return nil
	}
	for _, found := range mention.FindAll(source, -1) {
		file, anchor, _ := strings.Cut(string(found), "#")
		s.links = append(s.links, link{name, file, anchor})
	}
	if path.Ext(name) != ".md" {
		return nil
	}
	return ast.Walk(markdown.Parse(text.NewReader(source)), func(node ast.Node, entering bool) (_ ast.WalkStatus, err error) {
		if entering {
			switch node := node.(type) {
			case *ast.Heading:
				s.addHeading(name, string(node.Lines().Value(source)))
			case *ast.Link:
				err = s.addLink(name, node.Destination)
			case *ast.Image:
				err = s.addLink(name, node.Destination)
			}
		}
		return ast.WalkContinue, err
	})
}

// addHeading makes the anchor as GitHub does.
func (s *site) addHeading(page, title string) {
	first := page + "#" + strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
	unique := first
	for repeat := 1; s.headings[unique]; repeat++ {
		unique = fmt.Sprintf("%s-%d", first, repeat)
	}
	s.headings[unique] = true
}

func (s *site) addLink(page string, destination []byte) error {
	target, err := url.Parse(string(destination))
	if err != nil || target.IsAbs() {
		return err
	}
	file := page
	if target.Path != "" {
		file = path.Join(path.Dir(page), target.Path)
	}
	s.links = append(s.links, link{page, file, target.Fragment})
	return nil
}

func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	t.Helper()
	s := site{headings: map[string]bool{}}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(ignoredFolders, entry.Name()):
			return fs.SkipDir
		case !entry.Type().IsRegular():
			return nil
		}
		source, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		return s.addFile(name, source)
	})
	if err != nil || len(s.links) == 0 {
		t.Fatalf("found %d links: %v", len(s.links), err)
	}
	for _, l := range s.links {
		if _, err := fs.Stat(tree, l.file); err != nil {
			broken = append(broken, fmt.Sprintf("%s: no file %s", l.from, l.file))
		} else if l.anchor != "" && !s.headings[l.file+"#"+l.anchor] {
			broken = append(broken, fmt.Sprintf("%s: no heading %s#%s", l.from, l.file, l.anchor))
		}
	}
	slices.Sort(broken)
	return slices.Compact(broken)
}

func TestEveryLinkResolves(t *testing.T) {
	for _, broken := range brokenLinks(t, os.DirFS("../../..")) {
		t.Error(broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	gone := path.Join("docs", "gone.md") // Spelled whole, it would be a broken link of this file.
	tree := fstest.MapFS{
		"a/one.md": {Data: []byte("# What `--it` does\n# Twice\n# Twice\n```\n# Code\n[no link](x.md)\n```\n[up](../two.md) [self](#twice-1) [bad](#code)")},
		"two.md":   {Data: []byte("[ok](a/one.md#what---it-does) [folder](a) [web](https://example.com/x) ![bad](b.svg)\n\n| a |\n| - |\n| [bad](one.md) |")},
		"main.go":  {Data: []byte("// See " + gone + ".")},
	}
	want := []string{"a/one.md: no heading a/one.md#code", "main.go: no file " + gone, "two.md: no file b.svg", "two.md: no file one.md"}
	if diff := cmp.Diff(want, brokenLinks(t, tree)); diff != "" {
		t.Error(diff)
	}
}
