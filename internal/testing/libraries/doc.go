// Package libraries tests scripts on real processes, and third-party libraries that are built on them, unchanged.
package libraries
