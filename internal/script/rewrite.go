package script

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

// A rewriter turns a syntax tree into one that gopher-lua compiles rightly, and in which all that
// allocates or may take long is a call of a helper in operators.go. This file has the statements.
type rewriter struct {
	program *Program
	inside  *function
	// locals are the names in scope, and declared has the places of each.
	locals   []string
	declared map[string][]int
	// wantsArg says that the function being rewritten has mentioned arg, and hasDots "...".
	wantsArg, hasDots bool
	depth, functions  int
	// line is given to new nodes.
	line int
}

func rewrite(chunk []ast.Stmt, p *Program) []ast.Stmt {
	r := rewriter{program: p, declared: map[string][]int{}}
	r.enterFunction()
	return r.block(chunk)
}

func (r *rewriter) limit(count, most int, what string) {
	if count > most {
		panic(syntaxError{r.line, fmt.Sprintf("script has more than %d %s", most, what)})
	}
}

// descend goes into a node, and returns what comes back out.
func (r *rewriter) descend(node ast.PositionHolder) (ascend func()) {
	outer := r.line
	if node.Line() > 0 {
		r.line = node.Line()
	}
	r.depth++
	r.limit(r.depth, maxDepth, "syntax levels")
	return func() { r.depth, r.line = r.depth-1, outer }
}

func placed[Node ast.PositionHolder](r *rewriter, node Node) Node {
	node.SetLine(r.line)
	node.SetLastLine(r.line)
	return node
}

func (r *rewriter) declare(names ...string) {
	for _, name := range names {
		r.declared[name], r.locals = append(r.declared[name], len(r.locals)), append(r.locals, name)
	}
}

// scope declares names, and returns what forgets them and all later ones.
func (r *rewriter) scope(names ...string) (end func()) {
	outer := len(r.locals)
	r.declare(names...)
	return func() {
		for _, name := range r.locals[outer:] {
			r.declared[name] = r.declared[name][:len(r.declared[name])-1]
		}
		r.locals = r.locals[:outer]
	}
}

func (r *rewriter) block(statements []ast.Stmt, names ...string) []ast.Stmt {
	defer r.scope(names...)()
	return r.statements(statements)
}

func (r *rewriter) statements(statements []ast.Stmt) (rewritten []ast.Stmt) {
	for _, statement := range statements {
		// Only its last line tells "local function f" from "local f = function", in which f is not yet in scope.
		if s, ok := statement.(*ast.LocalAssignStmt); ok && s.LastLine() != 0 {
			r.declare(s.Names...)
			r.function(s.Exprs[0].(*ast.FunctionExpr))
			rewritten = append(rewritten, s, r.perform(helperClosure, r.name(s.Names[0])))
		} else {
			rewritten = append(rewritten, r.statement(statement))
		}
	}
	return rewritten
}

func (r *rewriter) statement(statement ast.Stmt) ast.Stmt {
	defer r.descend(statement)()
	switch s := statement.(type) {
	case *ast.AssignStmt:
		return r.assignment(s.Lhs, s.Rhs)
	case *ast.LocalAssignStmt:
		r.expressions(s.Exprs)
		r.declare(s.Names...)
	case *ast.FuncDefStmt:
		return r.definition(s)
	case *ast.FuncCallStmt:
		s.Expr = r.expression(s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = r.block(s.Stmts)
	case *ast.IfStmt:
		s.Condition = r.expression(s.Condition)
		s.Then, s.Else = r.block(s.Then), r.block(s.Else)
	case *ast.ReturnStmt:
		s.Exprs = r.values(s.Exprs)
	case *ast.BreakStmt:
	default:
		return r.loop(statement)
	}
	return statement
}

func (r *rewriter) loop(statement ast.Stmt) ast.Stmt {
	before := r.functions
	switch s := statement.(type) {
	case *ast.WhileStmt:
		if _, isEndless := s.Condition.(*ast.TrueExpr); !isEndless {
			// The test moves into the body, since it too may begin with a jump.
			exit := placed(r, &ast.IfStmt{Condition: &ast.UnaryNotOpExpr{Expr: s.Condition}, Then: []ast.Stmt{&ast.BreakStmt{}}})
			s.Condition, s.Stmts = &ast.TrueExpr{}, slices.Insert(s.Stmts, 0, ast.Stmt(exit))
		}
		s.Stmts = r.loopBody(before, r.block(s.Stmts))
	case *ast.RepeatStmt:
		defer r.scope()()
		s.Stmts = r.loopBody(before, r.statements(s.Stmts))
		s.Condition = r.expression(s.Condition)
	case *ast.NumberForStmt:
		s.Init, s.Limit, s.Step = r.bound("initial value", s.Init), r.bound("limit", s.Limit), r.bound("step", s.Step)
		if s.Stmts = r.block(s.Stmts, s.Name); r.functions > before { // this loop has an instruction of its own, and no jump back
			s.Stmts = r.loopBody(before, s.Stmts)
		}
	case *ast.GenericForStmt:
		// The compiler leaves the state and the control variable unset if the loop names neither.
		declaration, parts := r.temporaries("loop", 3, r.expressions(s.Exprs))
		s.Exprs, s.Stmts = parts, r.loopBody(before, r.block(s.Stmts, s.Names...))
		return r.group(declaration, s)
	default:
		panic(syntaxError{r.line, "Lua 5.1 has no goto"})
	}
	return statement
}

// loopBody begins a body with a variable, since the compiler sends a jump back to a jump astray. If the loop makes closures,
// one of ours captures the variable. Only then does the compiler have a break close the variables of the blocks that it leaves.
func (r *rewriter) loopBody(functionsBefore int, body []ast.Stmt) []ast.Stmt {
	declaration, variable := r.temporaries("body", 1, []ast.Expr{placed(r, &ast.TrueExpr{})})
	if r.functions == functionsBefore {
		return slices.Insert(body, 0, declaration)
	}
	closure := &ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: []ast.Stmt{&ast.ReturnStmt{Exprs: variable}}}
	never := &ast.IfStmt{Condition: &ast.FalseExpr{}, Then: []ast.Stmt{&ast.ReturnStmt{Exprs: []ast.Expr{closure}}}}
	return append([]ast.Stmt{declaration, never}, body...)
}

// bound lets a string stand for a number, which the virtual machine does not.
func (r *rewriter) bound(what string, e ast.Expr) ast.Expr {
	if e == nil {
		return nil
	}
	if e = r.expression(e); isNumber(e) {
		return e
	}
	return r.helper(helperBound, r.literal(what), single(e))
}

func (r *rewriter) definition(s *ast.FuncDefStmt) ast.Stmt {
	target := s.Name.Func
	if target == nil {
		target = placed(r, &ast.AttrGetExpr{Object: s.Name.Receiver, Key: r.literal(s.Name.Method)})
		s.Func.ParList.Names = slices.Insert(s.Func.ParList.Names, 0, "self")
	}
	return r.assignment([]ast.Expr{target}, []ast.Expr{s.Func})
}

// assignment evaluates all operands before it assigns. The compiler writes to a local while it is still needed.
func (r *rewriter) assignment(targets, sources []ast.Expr) ast.Stmt {
	r.expressions(sources)
	isSimple := len(targets) == 1 && len(sources) == 1
	var before, stores []ast.Stmt
	declaration, results := r.temporaries("value", len(targets), sources)
	for i, target := range targets {
		operands := r.destination(target)
		switch {
		case operands == nil && isSimple && writesLast(sources[0]):
			return placed(r, &ast.AssignStmt{Lhs: targets, Rhs: sources})
		case operands == nil:
			stores = append(stores, placed(r, &ast.AssignStmt{Lhs: targets[i : i+1], Rhs: results[i : i+1]}))
		case isSimple:
			return r.perform(helperStore, operands[0], operands[1], single(sources[0]))
		default:
			place, parts := r.temporaries("place "+strconv.Itoa(i), 2, operands)
			before, stores = append(before, place), append(stores, r.perform(helperStore, parts[0], parts[1], results[i]))
		}
	}
	slices.Reverse(stores)
	return r.group(slices.Concat(before, []ast.Stmt{declaration}, stores)...)
}

// writesLast reports whether the compiler leaves an expression's destination alone until its last instruction.
func writesLast(e ast.Expr) bool {
	switch e.(type) {
	case *ast.ArithmeticOpExpr, *ast.AttrGetExpr, *ast.IdentExpr, ast.ConstExpr:
		return true
	}
	return false
}

// destination returns the table and the key that an assignment stores to, or nil for a local.
func (r *rewriter) destination(target ast.Expr) []ast.Expr {
	if field, ok := target.(*ast.AttrGetExpr); ok {
		return []ast.Expr{r.expression(field.Object), single(r.expression(field.Key))}
	}
	name := target.(*ast.IdentExpr).Value
	if r.noteName(name); len(r.declared[name]) == 0 {
		return []ast.Expr{r.name(globalsName), r.expression(r.literal(name))}
	}
	return nil
}

// temporaries declares locals that no script can name.
func (r *rewriter) temporaries(purpose string, count int, values []ast.Expr) (declaration ast.Stmt, uses []ast.Expr) {
	s := placed(r, &ast.LocalAssignStmt{Exprs: values})
	for i := range count {
		name := fmt.Sprintf("(%s %d)", purpose, i)
		s.Names, uses = append(s.Names, name), append(uses, r.name(name))
	}
	return s, uses
}

func (r *rewriter) group(statements ...ast.Stmt) ast.Stmt {
	return placed(r, &ast.DoBlockStmt{Stmts: statements})
}

func (r *rewriter) perform(helper string, args ...ast.Expr) ast.Stmt {
	return placed(r, &ast.FuncCallStmt{Expr: r.helper(helper, args...)})
}
