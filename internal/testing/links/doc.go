// Package links has the test that references to the project's pages lead somewhere.
package links
