package script

import (
	"fmt"

	"github.com/yuin/gopher-lua/ast"
)

// The compiler finds each constant, variable and upvalue by looking through all the others. This file counts those looks.

// A function is what the rewriter knows of one that it is inside.
type function struct {
	outer *function
	line  int
	// firstLocal is where its own names begin in rewriter.locals.
	firstLocal int
	// constants are those in its text, and results counts those that folding may add.
	constants map[string]bool
	results   int
	upvalues  map[string]bool
}

func (r *rewriter) enterFunction() (leave func()) {
	f := &function{outer: r.inside, line: r.line, firstLocal: len(r.locals), constants: map[string]bool{}, upvalues: map[string]bool{}}
	r.inside = f
	return func() { r.inside = f.outer }
}

// noteSearch counts a search for a name or a constant among others, which may all be as long.
func (r *rewriter) noteSearch(sought string, others int) {
	r.program.looks += others * (1 + len(sought)/bytesPerStep)
}

func (r *rewriter) noteConstant(constant string) {
	f := r.inside
	f.constants[constant] = true
	r.limit(len(f.constants), maxConstants, "constants in a function")
	r.noteSearch(constant, len(f.constants)+f.results)
}

// noteResult takes an operation that the compiler may fold.
func (r *rewriter) noteResult(operation ast.Expr) {
	if _, isConstant := constantIn(operation); isConstant {
		r.inside.results++
	}
}

// noteName follows each use of a name, the rewriter's own too.
func (r *rewriter) noteName(name string) {
	r.noteSearch(name, 2*(len(r.locals)+r.depth))
	places := r.declared[name]
	if len(places) == 0 {
		r.noteSearch(name, len(r.inside.constants)+r.inside.results)
		return
	}
	for f := r.inside; f.firstLocal > places[len(places)-1] && !f.upvalues[name]; f = f.outer {
		f.upvalues[name] = true
		r.noteSearch(name, 2*len(f.upvalues)+looksPerStep*builtinCost)
		if len(f.upvalues) > maxUpvalues && r.program.level >= sinceLargerPrograms { // or else trim finds it, once the work has been done
			panic(syntaxError{f.line, fmt.Sprintf("function has more than %d upvalues", maxUpvalues)})
		}
	}
}
