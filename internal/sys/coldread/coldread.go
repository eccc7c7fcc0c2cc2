// Package coldread keeps reads that wait for the disk from holding up other goroutines.
//
// A goroutine in a system call keeps its processor until the runtime's monitor thread takes that away, which may
// be milliseconds later. So a few reads of uncached files stop all else in a process with few cores, further reads too.
package coldread
