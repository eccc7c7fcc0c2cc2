package workcount

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"slices"
	"strings"
)

// fastPackages pass over bytes about as fast as a copy does.
var fastPackages = []string{"internal/bytealg", "internal/stringslite", "hash/crc32", "hash/maphash", "github.com/zeebo/xxh3"}

// freePackages look at a few bytes, however many they are handed.
var freePackages = []string{"unicode/utf8", "internal/byteorder"}

// packingPackage looks at a few bytes of its first argument, which is a buffer, and copies any other.
const packingPackage = "github.com/tinylib/msgp/msgp"

const storagePackage = "github.com/cockroachdb/pebble"

// instrumentPackages returns the files of some packages with calls of the counter in them.
func instrumentPackages(packages []string) (overlay, error) {
	exports, err := table(`{{.Export}}`, append([]string{"-export", "-deps"}, packages...)...)
	if err != nil {
		return nil, err
	}
	counted, err := table(`{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\t"}}{{end}}{{range .CgoFiles}}{{$.Dir}}/{{.}}{{"\t"}}{{end}}`, packages...)
	if err != nil {
		return nil, err
	}
	fileSet, sources := token.NewFileSet(), overlay{}
	open := func(path string) (io.ReadCloser, error) { return os.Open(exports[path][0]) }
	checker := types.Config{Importer: importer.ForCompiler(fileSet, "gc", open), FakeImportC: true}
	for name, paths := range counted {
		files := make([]*ast.File, len(paths))
		for i, path := range paths {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(source)
			if files[i], err = parser.ParseFile(fileSet, path, source, parser.SkipObjectResolution); err != nil {
				return nil, err
			}
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}
		if _, err := checker.Check(name, fileSet, files, info); err != nil {
			return nil, fmt.Errorf("check %s: %w", name, err)
		}
		for i, path := range paths {
			sources[path] = (&editor{Info: info, counted: counted}).instrument(files[i], sources[path])
		}
	}
	return sources, nil
}

// table lists packages, each with the fields that format separates by tabs.
func table(format string, arguments ...string) (map[string][]string, error) {
	lines, err := list(`{{.ImportPath}}{{"\t"}}`+format, arguments...)
	rows := map[string][]string{}
	for _, line := range lines {
		fields := strings.Split(strings.TrimRight(line, "\t"), "\t")
		rows[fields[0]] = fields[1:]
	}
	return rows, err
}

// An editor gathers the changes to one file.
type editor struct {
	*types.Info
	counted map[string][]string
	edits   []edit
}

type edit struct {
	from, to token.Pos
	text     string
}

// instrument keeps every line's number.
func (e *editor) instrument(file *ast.File, source string) string {
	e.insert(file.Name.End(), `; import counter "runtime"`)
	for node := range ast.Preorder(file) {
		e.visit(node)
	}
	slices.SortStableFunc(e.edits, func(a, b edit) int { return cmp.Compare(a.from, b.from) })
	var counting strings.Builder
	done := 0
	for _, next := range e.edits {
		counting.WriteString(source[done:next.from-file.FileStart] + next.text)
		done = int(next.to - file.FileStart)
	}
	return counting.String() + source[done:] + "\nvar _ = counter.CountStep\n"
}

func (e *editor) visit(node ast.Node) {
	switch node := node.(type) {
	case *ast.FuncDecl:
		e.countStep(node.Body)
	case *ast.FuncLit:
		e.countStep(node.Body)
	case *ast.ForStmt:
		e.countStep(node.Body)
	case *ast.RangeStmt:
		e.countStep(node.Body)
	case *ast.IndexExpr:
		e.countLookup(node.X, node.Index)
	case *ast.BinaryExpr:
		if node.Op != token.ADD && e.Types[node.X].Value == nil { // a sum is allocated, and a constant is short
			e.countText("CountFastText", node.Y)
		}
	case *ast.CallExpr:
		e.countCall(node)
	}
}

func (e *editor) countCall(call *ast.CallExpr) {
	name, _ := call.Fun.(*ast.Ident)
	if selector, ok := call.Fun.(*ast.SelectorExpr); ok {
		name = selector.Sel
	}
	switch callee := e.Uses[name].(type) {
	case *types.Builtin:
		e.countBuiltin(callee.Name(), call)
	case *types.Func:
		if callee.Pkg() != nil && e.counted[callee.Pkg().Path()] == nil {
			e.countForeignCall(callee, call)
		}
	}
}

func (e *editor) countBuiltin(name string, call *ast.CallExpr) {
	switch {
	case name == "copy" && e.isSlice(call.Args[1]):
		e.edits = append(e.edits, edit{call.Fun.Pos(), call.Fun.End(), "counter.CountedCopy"})
	case name == "copy":
		e.wrap("CountBytes", call)
	case name == "append" && call.Ellipsis.IsValid() && e.isSlice(call.Args[1]):
		e.wrap("CountElements", call.Args[1])
	case name == "append" && call.Ellipsis.IsValid():
		e.wrap("CountFastText", call.Args[1])
	case name == "clear" && e.isSlice(call.Args[0]):
		e.wrap("CountElements", call.Args[0])
	case name == "delete":
		e.countLookup(call.Args[0], call.Args[1])
	}
}

// countForeignCall takes code that does not count to read all the text that it is handed.
func (e *editor) countForeignCall(callee *types.Func, call *ast.CallExpr) {
	path, count, arguments := callee.Pkg().Path(), "CountSlowText", call.Args
	switch {
	case slices.Contains(freePackages, path):
		return
	case path == "internal/bytealg" && strings.HasPrefix(callee.Name(), "Compare"), path == "internal/stringslite" && strings.HasSuffix(callee.Name(), "Prefix"):
		e.insert(call.Lparen+1, "counter.CountShorter(")
		e.insert(call.Rparen, ")")
		return
	case path == packingPackage && len(arguments) > 0:
		count, arguments = "CountFastText", arguments[1:]
	case slices.Contains(fastPackages, path):
		count = "CountFastText"
	case strings.HasPrefix(path, storagePackage) && callee.Signature().TypeParams() == nil:
		e.wrap("CountStorageCall", call.Fun)
	}
	for _, argument := range arguments {
		e.countText(count, argument)
	}
}

func (e *editor) countLookup(table, key ast.Expr) {
	if _, isMap := e.underlying(table).(*types.Map); isMap && e.Types[table].IsValue() {
		e.wrap("CountLookup", table)
		e.countText("CountFastText", key)
	}
}

// countText does nothing unless the value is a string or a slice of bytes. It goes inside a conversion, which would otherwise allocate.
func (e *editor) countText(count string, value ast.Expr) {
	if !e.isText(value) {
		return
	}
	if call, ok := value.(*ast.CallExpr); ok && e.Types[call.Fun].IsType() {
		e.countText(count, call.Args[0])
		return
	}
	e.wrap(count, value)
}

func (e *editor) isText(value ast.Expr) bool {
	kind := e.underlying(value)
	return e.Types[value].IsValue() && e.Types[value].Value == nil && !e.Types[value].IsNil() &&
		(types.Identical(kind, types.Typ[types.String]) || types.Identical(kind, types.NewSlice(types.Typ[types.Byte])))
}

func (e *editor) isSlice(value ast.Expr) bool {
	_, is := e.underlying(value).(*types.Slice)
	return is
}

// underlying sees through a type parameter whose constraint has one term, such as ~[]E.
func (e *editor) underlying(value ast.Expr) types.Type {
	kind := e.TypeOf(value)
	if kind == nil {
		return nil
	}
	if constraint, ok := kind.Underlying().(*types.Interface); ok && constraint.NumEmbeddeds() == 1 {
		if union, ok := constraint.EmbeddedType(0).(*types.Union); ok && union.Len() == 1 {
			return union.Term(0).Type()
		}
	}
	return kind.Underlying()
}

func (e *editor) countStep(body *ast.BlockStmt) {
	if body != nil {
		e.insert(body.Lbrace+1, " counter.CountStep();")
	}
}

func (e *editor) wrap(function string, node ast.Node) {
	e.insert(node.Pos(), "counter."+function+"(")
	e.insert(node.End(), ")")
}

func (e *editor) insert(at token.Pos, text string) { e.edits = append(e.edits, edit{at, at, text}) }
