package script

import (
	"fmt"
	"math"
	"math/bits"
)

func (m *machine) mathLibrary() *table {
	const radiansPerDegree = math.Pi / 180
	return m.library(builtins{
		"abs": unary(0, math.Abs), "ceil": unary(0, math.Ceil), "floor": unary(0, math.Floor), "sqrt": unary(0, math.Sqrt),
		"deg": unary(0, func(x float64) float64 { return x / radiansPerDegree }),
		"rad": unary(0, func(x float64) float64 { return x * radiansPerDegree }),
		"exp": unary(seriesCost, exp), "log": unary(seriesCost, logarithm(wide{1, 0})), "log10": unary(seriesCost, logarithm(ln(10))),
		"sin": unary(seriesCost, sin), "cos": unary(seriesCost, cos), "tan": unary(seriesCost, tan),
		"sinh": unary(seriesCost, sinh), "cosh": unary(seriesCost, cosh), "tanh": unary(seriesCost, tanh),
		"atan":  unary(4*seriesCost, func(x float64) float64 { return atan2(x, 1) }),
		"asin":  unary(4*seriesCost, func(x float64) float64 { return atan2(x, math.Sqrt(math.FMA(-x, x, 1))) }),
		"acos":  unary(4*seriesCost, func(x float64) float64 { return atan2(math.Sqrt(math.FMA(-x, x, 1)), x) }),
		"atan2": binaryFunction(4*seriesCost, atan2), "pow": binaryFunction(seriesCost, pow),
		"ldexp": binaryFunction(0, func(x, e float64) float64 { return math.Ldexp(x, int(int32(truncate(e)))) }),
		"fmod":  (*machine).remainder, "mod": (*machine).remainder, "modf": (*machine).modf, "frexp": (*machine).frexp,
		"min":        extreme(func(a, b float64) bool { return a < b }),
		"max":        extreme(func(a, b float64) bool { return a > b }),
		"random":     (*machine).drawRandom,
		"randomseed": (*machine).seedRandom,
	}, map[string]value{"pi": number(math.Pi), "huge": number(math.Inf(1))})
}

func unary(cost int, f func(float64) float64) builtin {
	return func(m *machine) int {
		m.spend(cost)
		return m.give(number(f(m.numberArg(1))))
	}
}

func binaryFunction(cost int, f func(x, y float64) float64) builtin {
	return func(m *machine) int {
		m.spend(cost)
		return m.give(number(f(m.numberArg(1), m.numberArg(2))))
	}
}

func extreme(beats func(a, b float64) bool) builtin {
	return func(m *machine) int {
		best := m.numberArg(1)
		for i := 2; i <= m.L.GetTop(); i++ {
			m.spend(1)
			if n := m.numberArg(i); beats(n, best) {
				best = n
			}
		}
		return m.give(number(best))
	}
}

// remainder pays for each bit of the quotient, as math.Mod takes a turn for each.
func (m *machine) remainder() int {
	x, y := m.numberArg(1), m.numberArg(2)
	_, high := math.Frexp(x)
	_, low := math.Frexp(y)
	m.spend(max(high-low, 0))
	return m.give(number(math.Mod(x, y)))
}

func (m *machine) modf() int {
	whole, fraction := math.Modf(m.numberArg(1))
	if math.IsInf(whole, 0) {
		fraction = math.Copysign(0, whole)
	}
	return m.give(number(whole), number(fraction))
}

func (m *machine) frexp() int {
	fraction, exponent := math.Frexp(m.numberArg(1))
	return m.give(number(fraction), number(exponent))
}

// rand48 is the generator of POSIX's lrand48, so a script that seeds it draws what it would in Valkey.
type rand48 uint64

func (r *rand48) seed(seed int32) { *r = rand48(uint32(seed))<<16 | 0x330e }

func (r *rand48) fraction() float64 {
	*r = (*r*0x5deece66d + 0xb) & (1<<48 - 1)
	return float64(*r>>17%math.MaxInt32) / math.MaxInt32
}

func (m *machine) seedRandom() int {
	m.random.seed(int32(m.intArg(1)))
	m.onDraw = nil
	return 0
}

func (m *machine) drawRandom() int {
	if m.onDraw != nil {
		m.onDraw()
	}
	fraction, count := m.random.fraction(), m.L.GetTop()
	low := 1
	switch count {
	case 0:
		return m.give(number(fraction))
	case 1:
	case 2:
		low = m.intArg(1)
	default:
		m.fail("wrong number of arguments")
	}
	high := m.intArg(count)
	m.check(low <= high, count, "interval is empty")
	return m.give(number(math.Floor(fraction*float64(high-low+1)) + float64(low)))
}

func (m *machine) bitLibrary() *table {
	return m.library(builtins{
		"tobit":   func(m *machine) int { return m.giveBits(m.bitsArg(1)) },
		"bnot":    func(m *machine) int { return m.giveBits(^m.bitsArg(1)) },
		"bswap":   func(m *machine) int { return m.giveBits(bits.ReverseBytes32(m.bitsArg(1))) },
		"band":    folding(func(a, b uint32) uint32 { return a & b }),
		"bor":     folding(func(a, b uint32) uint32 { return a | b }),
		"bxor":    folding(func(a, b uint32) uint32 { return a ^ b }),
		"lshift":  shifting(func(x uint32, n int) uint32 { return x << n }),
		"rshift":  shifting(func(x uint32, n int) uint32 { return x >> n }),
		"arshift": shifting(func(x uint32, n int) uint32 { return uint32(int32(x) >> n) }),
		"rol":     shifting(bits.RotateLeft32),
		"ror":     shifting(func(x uint32, n int) uint32 { return bits.RotateLeft32(x, -n) }),
		"tohex":   (*machine).toHex,
	}, nil)
}

// bitsArg rounds a number and takes it modulo 2³². The sum leaves those bits at the end of the mantissa.
func (m *machine) bitsArg(i int) uint32 {
	return uint32(math.Float64bits(zeroIfNaN(m.numberArg(i)) + (1<<52 + 1<<51)))
}

func zeroIfNaN(n float64) float64 {
	if math.IsNaN(n) {
		return 0
	}
	return n
}

func (m *machine) giveBits(x uint32) int { return m.give(number(int32(x))) }

func folding(combine func(a, b uint32) uint32) builtin {
	return func(m *machine) int {
		result := m.bitsArg(1)
		for i := 2; i <= m.L.GetTop(); i++ {
			m.spend(1)
			result = combine(result, m.bitsArg(i))
		}
		return m.giveBits(result)
	}
}

func shifting(shift func(x uint32, n int) uint32) builtin {
	return func(m *machine) int { return m.giveBits(shift(m.bitsArg(1), int(m.bitsArg(2)%32))) }
}

func (m *machine) toHex() int {
	x, layout, digits := m.bitsArg(1), "%08x", 8
	if m.L.GetTop() > 1 {
		digits = int(int32(m.bitsArg(2)))
	}
	if digits < 0 {
		layout, digits = "%08X", -digits
	}
	m.spend(formatCost)
	return m.give(m.join(fmt.Sprintf(layout, x)[8-min(digits, 8):]))
}
