package script

import (
	"reflect"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// At each level of an arithmetic expression, the compiler parses and folds all the numbers beneath it again.
// So it is given operands that are folded already, from which it makes the same code.

// constantType is that of the node in which the compiler keeps a folded number. It leaves one under a minus sign.
var constantType = sync.OnceValue(func() reflect.Type {
	tree, _ := parse.Parse(strings.NewReader("return - -1"), "")
	_, _ = lua.Compile(tree, "") // neither can fail on this text
	return reflect.TypeOf(tree[0].(*ast.ReturnStmt).Exprs[0].(*ast.UnaryMinusOpExpr).Expr)
})

// folded takes a rewritten operand of +, -, * or /.
func folded(operand ast.Expr) ast.Expr {
	n, isConstant := constantIn(operand)
	if !isConstant {
		return operand
	}
	node := reflect.New(constantType().Elem())
	node.Elem().FieldByName("Value").Set(reflect.ValueOf(n))
	constant := node.Interface().(ast.Expr)
	constant.SetLine(operand.Line())
	return constant
}

func constantIn(expression ast.Expr) (n number, isConstant bool) {
	switch e := expression.(type) {
	case *ast.NumberExpr:
		parsed, _ := parseNumber(e.Value)
		return number(parsed), true
	case *ast.UnaryMinusOpExpr:
		n, isConstant = constantIn(e.Expr)
		return -n, isConstant
	case *ast.ArithmeticOpExpr:
		if reflect.TypeOf(e.Lhs) == constantType() && reflect.TypeOf(e.Rhs) == constantType() {
			return calculate(numberIn(e.Lhs), e.Operator, numberIn(e.Rhs)), true
		}
	}
	return 0, false
}

func numberIn(constant ast.Expr) number {
	return reflect.ValueOf(constant).Elem().FieldByName("Value").Interface().(number)
}

func calculate(a number, operator string, b number) number {
	switch operator {
	case "+":
		return a + b
	case "-":
		return a - b
	case "*":
		return a * b
	}
	return a / b
}
