#include "textflag.h"

// The number of set bits in each value of four bits.
DATA onesInNibble<>+0(SB)/8, $0x0302020102010100
DATA onesInNibble<>+8(SB)/8, $0x0403030203020201
GLOBL onesInNibble<>(SB), RODATA|NOPTR, $16

// COUNT replaces each byte of a vector with its number of set bits, by looking up both of its halves.
#define COUNT(vector) \
	VPSRLW  $4, vector, Y6     \
	VPAND   Y1, vector, vector \
	VPAND   Y1, Y6, Y6         \
	VPSHUFB vector, Y0, vector \
	VPSHUFB Y6, Y0, Y6         \
	VPADDB  Y6, vector, vector

// func countByVectors(blocks []byte) int
TEXT ·countByVectors(SB), NOSPLIT, $0-32
	MOVQ           blocks_base+0(FP), SI
	MOVQ           blocks_len+8(FP), CX
	VBROADCASTI128 onesInNibble<>(SB), Y0
	MOVQ           $0x0f, AX
	VMOVQ          AX, X1
	VPBROADCASTB   X1, Y1
	VPXOR          Y2, Y2, Y2             // stays zero
	VPXOR          Y3, Y3, Y3             // four sums

next:
	SUBQ    $64, CX
	JLT     done
	VMOVDQU (SI), Y4
	VMOVDQU 32(SI), Y5
	ADDQ    $64, SI
	COUNT(Y4)
	COUNT(Y5)
	VPADDB  Y5, Y4, Y4
	VPSADBW Y2, Y4, Y4
	VPADDQ  Y4, Y3, Y3
	JMP     next

done:
	VEXTRACTI128 $1, Y3, X4
	VPADDQ       X4, X3, X3
	VPSRLDQ      $8, X3, X4
	VPADDQ       X4, X3, X3
	VMOVQ        X3, AX
	VZEROUPPER
	MOVQ         AX, ret+24(FP)
	RET
