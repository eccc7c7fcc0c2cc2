package script

import (
	"slices"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

// maxHelperArguments keeps a long constructor or concatenation within a function's 200 registers.
const maxHelperArguments = 16

func (r *rewriter) expressions(list []ast.Expr) []ast.Expr {
	for i, e := range list {
		list[i] = r.expression(e)
	}
	return list
}

func (r *rewriter) expression(expression ast.Expr) ast.Expr {
	defer r.descend(expression)()
	switch e := expression.(type) {
	case *ast.NumberExpr:
		n, ok := parseNumber(e.Value) // the compiler would read 0010 as octal
		if !ok {
			panic(syntaxError{r.line, "malformed number near '" + brief(e.Value) + "'"})
		}
		r.noteConstant(strconv.FormatFloat(n, 'e', -1, 64))
		e.Value = strconv.FormatFloat(n, 'x', -1, 64) // which is quick to parse again
	case *ast.StringExpr:
		r.noteConstant(e.Value)
	case *ast.IdentExpr:
		r.wantsArg = r.wantsArg || e.Value == "arg"
		r.noteName(e.Value)
		r.noteConstant(e.Value)
	case *ast.Comma3Expr:
		r.hasDots = true
	case *ast.AttrGetExpr:
		return r.field(e)
	case *ast.FuncCallExpr:
		r.call(e)
	case *ast.FunctionExpr:
		r.function(e)
		return r.helper(helperClosure, e)
	case *ast.TableExpr:
		return r.constructor(e.Fields)
	default:
		return r.operation(expression)
	}
	return expression
}

func (r *rewriter) operation(expression ast.Expr) ast.Expr {
	switch e := expression.(type) {
	case *ast.LogicalOpExpr:
		e.Lhs, e.Rhs = r.expression(e.Lhs), r.expression(e.Rhs)
	case *ast.RelationalOpExpr:
		if e.Lhs, e.Rhs = r.expression(e.Lhs), r.expression(e.Rhs); !isShort(e.Lhs) && !isShort(e.Rhs) {
			e.Rhs = r.helper(helperWeigh, single(e.Rhs))
		}
	case *ast.ArithmeticOpExpr:
		switch e.Lhs, e.Rhs = r.expression(e.Lhs), r.expression(e.Rhs); e.Operator {
		case "%":
			return r.helper(helperModulo, e.Lhs, single(e.Rhs))
		case "^":
			return r.helper(helperPower, e.Lhs, single(e.Rhs))
		}
		e.Lhs, e.Rhs = folded(e.Lhs), folded(e.Rhs)
		r.noteResult(e)
	case *ast.StringConcatOpExpr:
		return r.concatenation(e)
	case *ast.UnaryMinusOpExpr:
		e.Expr = r.expression(e.Expr)
	case *ast.UnaryNotOpExpr:
		e.Expr = r.expression(e.Expr)
	case *ast.UnaryLenOpExpr:
		e.Expr = r.expression(e.Expr)
	}
	return expression
}

// isNumber reports whether a rewritten expression is sure to give a number.
func isNumber(expression ast.Expr) bool {
	switch e := expression.(type) {
	case *ast.NumberExpr, *ast.UnaryLenOpExpr:
		return true
	case *ast.UnaryMinusOpExpr:
		return isNumber(e.Expr)
	}
	return false
}

// isShort reports whether a comparison with an expression is sure to be quick.
func isShort(e ast.Expr) bool {
	if s, ok := e.(*ast.StringExpr); ok {
		return len(s.Value) <= bytesPerStep
	}
	_, isConstant := e.(ast.ConstExpr)
	return isConstant || isNumber(e)
}

// single cuts an expression to one value.
func single(expression ast.Expr) ast.Expr {
	switch e := expression.(type) {
	case *ast.FuncCallExpr:
		e.AdjustRet = true
	case *ast.Comma3Expr:
		e.AdjustRet = true
	}
	return expression
}

func (r *rewriter) name(name string) ast.Expr {
	r.noteName(name)
	return placed(r, &ast.IdentExpr{Value: name})
}

func (r *rewriter) literal(s string) ast.Expr { return placed(r, &ast.StringExpr{Value: s}) }

func (r *rewriter) helper(name string, args ...ast.Expr) ast.Expr {
	return placed(r, &ast.FuncCallExpr{Func: r.name(name), Args: args, AdjustRet: true})
}

// shortcuts are globals that stand for the fields which nearly every script uses.
var shortcuts = []string{"redis.call", "redis.pcall", "server.call", "server.pcall"}

func (r *rewriter) field(e *ast.AttrGetExpr) ast.Expr {
	library, isName := e.Object.(*ast.IdentExpr)
	key, isLiteral := e.Key.(*ast.StringExpr)
	if isName && isLiteral && len(r.declared[library.Value]) == 0 && slices.Contains(shortcuts, library.Value+"."+key.Value) {
		return r.name(library.Value + "." + key.Value)
	}
	e.Object, e.Key = r.expression(e.Object), r.expression(e.Key)
	return e
}

func (r *rewriter) call(e *ast.FuncCallExpr) {
	switch callee := e.Func.(type) {
	case nil:
		r.program.callees[e.Method] = "method"
		r.noteConstant(e.Method)
		e.Receiver = r.expression(e.Receiver)
	case *ast.IdentExpr:
		r.program.callees[callee.Value] = "local"
	case *ast.AttrGetExpr:
		if key, ok := callee.Key.(*ast.StringExpr); ok {
			r.program.callees[key.Value] = "field"
		}
	}
	if e.Func != nil {
		e.Func = r.expression(e.Func)
	}
	e.Args = r.values(e.Args)
}

// values takes arguments or results. If they might not fit in the function's registers, they go by way of a table.
func (r *rewriter) values(list []ast.Expr) []ast.Expr {
	const surelyFreeRegisters = 100
	fits := len(list) <= max(maxHelperArguments, surelyFreeRegisters-len(r.locals[r.inside.firstLocal:]))
	if fits || r.program.level < sinceLargerPrograms {
		return r.expressions(list)
	}
	fields := make([]*ast.Field, len(list))
	for i, e := range list {
		fields[i] = &ast.Field{Value: e}
	}
	return []ast.Expr{placed(r, &ast.FuncCallExpr{Func: r.name(helperSpread), Args: []ast.Expr{r.constructor(fields)}})}
}

func (r *rewriter) function(e *ast.FunctionExpr) {
	defer r.descend(e)()
	r.functions++
	r.limit(r.functions, maxFunctions, "functions")
	outer := *r
	defer r.enterFunction()()
	r.wantsArg, r.hasDots = false, false
	names := e.ParList.Names
	if e.ParList.HasVargs {
		names = append(slices.Clip(names), "arg")
	}
	e.Stmts = r.block(e.Stmts, names...)
	if e.ParList.HasVargs && r.wantsArg && !r.hasDots {
		source := r.helper(helperVarargs, &ast.Comma3Expr{})
		declaration := placed(r, &ast.LocalAssignStmt{Names: []string{"arg"}, Exprs: []ast.Expr{source}})
		e.Stmts = slices.Insert(e.Stmts, 0, ast.Stmt(declaration))
	}
	r.wantsArg, r.hasDots = outer.wantsArg || r.wantsArg, outer.hasDots
}

func (r *rewriter) concatenation(e *ast.StringConcatOpExpr) ast.Expr {
	var operands []ast.Expr
	for {
		operands = append(operands, r.expression(e.Lhs))
		rest, goesOn := e.Rhs.(*ast.StringConcatOpExpr)
		if !goesOn {
			operands = append(operands, single(r.expression(e.Rhs)))
			break
		}
		e = rest
	}
	for len(operands) > maxHelperArguments {
		var groups []ast.Expr
		for group := range slices.Chunk(operands, maxHelperArguments) {
			single(group[len(group)-1])
			groups = append(groups, r.helper(helperConcat, group...))
		}
		operands = groups
	}
	return r.helper(helperConcat, operands...)
}

// constructor makes a table of each run of fields with or without keys, and merges those if there are several.
func (r *rewriter) constructor(fields []*ast.Field) ast.Expr {
	var parts, run []ast.Expr
	kind := helperList
	for i, field := range fields {
		next := helperList
		if field.Key != nil {
			next = helperRecord
		}
		if len(run) >= maxHelperArguments || next != kind && len(run) > 0 {
			parts, run = append(parts, r.literal(kind), r.helper(kind, run...)), nil
		}
		if kind = next; field.Key != nil {
			run = append(run, r.expression(field.Key))
		}
		if field.Key != nil || i < len(fields)-1 {
			single(field.Value)
		}
		run = append(run, r.expression(field.Value))
	}
	if len(parts) == 0 {
		return r.helper(kind, run...)
	}
	parts = append(parts, r.literal(kind), r.helper(kind, run...))
	for len(parts) > maxHelperArguments {
		var groups []ast.Expr
		for group := range slices.Chunk(parts, maxHelperArguments) {
			groups = append(groups, r.literal(helperMerge), r.helper(helperList, group...))
		}
		parts = groups
	}
	return r.helper(helperMerge, parts...)
}
