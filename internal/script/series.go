package script

import "math"

// The last bit of package math's logarithms, powers and angles depends on the processor: on its kind, and on whether it
// fuses a product with a sum. Replicas must agree, so these are summed from series, in operations that IEEE 754 fixes.
// A conversion to float64 keeps the compiler from fusing a product.

// seriesCost is the steps of one series.
const seriesCost = 100

// A wide is the sum of two floats, which holds about 30 digits.
type wide struct{ high, low float64 }

var (
	one    = wide{1, 0}
	ln2    = wide{math.Ln2, 2.3190468138462996e-17}
	halfPi = wide{math.Pi / 2, 6.123233995736766e-17}
)

func exactSum(a, b float64) wide {
	sum := a + b
	fromB := sum - a
	return wide{sum, (a - (sum - fromB)) + (b - fromB)}
}

func (a wide) plus(b wide) wide {
	sum := exactSum(a.high, b.high)
	return exactSum(sum.high, sum.low+a.low+b.low)
}

func (a wide) negated() wide { return wide{-a.high, -a.low} }

func (a wide) times(b wide) wide {
	product := float64(a.high * b.high)
	return exactSum(product, math.FMA(a.low, b.high, math.FMA(a.high, b.low, math.FMA(a.high, b.high, -product))))
}

func (a wide) scaled(factor float64) wide { return a.times(wide{factor, 0}) }

func (a wide) over(b wide) wide {
	quotient := a.high / b.high
	return exactSum(quotient, a.plus(b.scaled(-quotient)).high/b.high)
}

// reciprocals has 1/n.
var reciprocals = func() (list [32]wide) {
	for n := 1; n < len(list); n++ {
		list[n] = one.over(wide{float64(n), 0})
	}
	return list
}()

// taylor sums the terms xⁿ/n! for an x below 1, apart by n modulo 4.
func taylor(x wide) (sums [4]wide) {
	for n, term := 0, one; n < 24; n++ {
		sums[n%4], term = sums[n%4].plus(term), term.times(x.times(reciprocals[n+1]))
	}
	return sums
}

// raised returns e to the power of a, as a fraction and a power of two.
func (a wide) raised() (fraction wide, exponent int) {
	turns := math.Round(a.high / math.Ln2)
	sums := taylor(a.plus(ln2.scaled(-turns)))
	return sums[0].plus(sums[1]).plus(sums[2].plus(sums[3])), int(turns)
}

// beyondRange is an exponent of e that no float has.
const beyondRange = 800

func (a wide) exp() float64 {
	fraction, exponent := a.raised()
	return math.Ldexp(fraction.high, exponent)
}

func exp(x float64) float64 {
	if math.Abs(x) < beyondRange {
		return wide{x, 0}.exp()
	}
	return math.Exp(x * math.Inf(1))
}

// ln takes a positive, finite number.
func ln(x float64) wide {
	fraction, exponent := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = float64(2*fraction), exponent-1
	}
	power := exactSum(fraction, -1).over(exactSum(fraction, 1))
	var sum wide
	for n, square := 1, power.times(power); n < len(reciprocals); n += 2 {
		sum, power = sum.plus(power.times(reciprocals[n])), power.times(square)
	}
	return sum.scaled(2).plus(ln2.scaled(float64(exponent)))
}

func logarithm(lnOfBase wide) func(float64) float64 {
	return func(x float64) float64 {
		if x > 0 && isFinite(x) {
			return ln(x).over(lnOfBase).high
		}
		return math.Log(x)
	}
}

func pow(x, y float64) float64 {
	isWhole := y == math.Trunc(y)
	switch {
	case x == 0 || !isFinite(x) || !isFinite(y) || x < 0 && !isWhole || x == 2 && isWhole:
		return math.Pow(x, y) // which is exact here
	case y == 2:
		return x * x
	case x < 0 && y/2 != math.Trunc(y/2):
		return -pow(-x, y)
	}
	logarithm := ln(math.Abs(x))
	if rough := logarithm.high * y; math.Abs(rough) >= beyondRange {
		return exp(rough)
	}
	return logarithm.scaled(y).exp()
}

// sineAndCosine loses precision beyond 10¹⁵.
func sineAndCosine(x float64) (sine, cosine wide) {
	if !isFinite(x) {
		return wide{math.NaN(), 0}, wide{math.NaN(), 0}
	}
	rest, quarter := wide{x, 0}, int64(0)
	for math.Abs(rest.high) > 0.8 {
		turns := math.Round(rest.high / halfPi.high)
		rest, quarter = rest.plus(halfPi.scaled(-turns)), quarter+truncate(turns)
	}
	sums := taylor(rest)
	sine, cosine = sums[1].plus(sums[3].negated()), sums[0].plus(sums[2].negated())
	for range quarter & 3 {
		sine, cosine = cosine, sine.negated()
	}
	return sine, cosine
}

func sin(x float64) float64 {
	sine, _ := sineAndCosine(x)
	return sine.high
}

func cos(x float64) float64 {
	_, cosine := sineAndCosine(x)
	return cosine.high
}

func tan(x float64) float64 { return wide.over(sineAndCosine(x)).high }

func atan2(y, x float64) float64 {
	if x == 0 || y == 0 || !isFinite(x) || !isFinite(y) {
		return math.Atan2(y, x) // a constant
	}
	_, size := math.Frexp(max(math.Abs(x), math.Abs(y)))
	x, y = math.Ldexp(x, -size), math.Ldexp(y, -size)
	angle := math.Copysign(halfPi.high*(1-x/(math.Abs(x)+math.Abs(y))), y)
	for range 4 { // each adds the tangent of the error, which triples the right digits
		sine, cosine := sineAndCosine(angle)
		angle += cosine.scaled(y).plus(sine.scaled(-x)).high / cosine.scaled(x).plus(sine.scaled(y)).high
	}
	return angle
}

// hyperbolic returns sinh and cosh of the magnitude of x, both divided by 2 to the exponent.
func hyperbolic(x float64) (sine, cosine wide, exponent int) {
	if x = min(math.Abs(x), beyondRange); x < 0.5 || math.IsNaN(x) {
		sums := taylor(wide{x, 0})
		return sums[1].plus(sums[3]), sums[0].plus(sums[2]), 0
	}
	rising, exponent := wide{x, 0}.raised()
	falling := one.over(rising).scaled(math.Ldexp(1, -2*exponent))
	return rising.plus(falling.negated()), rising.plus(falling), exponent - 1
}

func sinh(x float64) float64 {
	sine, _, exponent := hyperbolic(x)
	return math.Copysign(math.Ldexp(sine.high, exponent), x)
}

func cosh(x float64) float64 {
	_, cosine, exponent := hyperbolic(x)
	return math.Ldexp(cosine.high, exponent)
}

func tanh(x float64) float64 {
	sine, cosine, _ := hyperbolic(x)
	return math.Copysign(sine.over(cosine).high, x)
}
