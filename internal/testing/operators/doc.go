// Package operators tests, on real processes, how an operator finds a slow command or a stray connection.
package operators
