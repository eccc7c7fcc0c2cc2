#include "textflag.h"

// Each loop's length depends on the size alone, and the last byte is fetched apart. A length that
// depended on the address would often be mispredicted, which undoes the work on the items behind.

// PREFETCHW (AX), which the assembler lacks. It also takes a line from the processor that wrote it last.
#define PREFETCHW_AX BYTE $0x0f; BYTE $0x0d; BYTE $0x08

// func lines(start unsafe.Pointer, bytes uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ bytes+8(FP), BX
	LEAQ -1(AX)(BX*1), BX

next:
	PREFETCHW_AX
	ADDQ $64, AX
	CMPQ AX, BX
	JCS  next
	MOVQ BX, AX
	PREFETCHW_AX
	RET

// func sharedLines(start unsafe.Pointer, bytes uintptr)
TEXT ·sharedLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ bytes+8(FP), BX
	LEAQ -1(AX)(BX*1), BX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        next
	PREFETCHT0 (BX)
	RET
