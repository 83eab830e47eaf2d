#include "textflag.h"

// Z0 to Z3 hold 256 bytes that have the same CRC as all input so far. FOLD multiplies each of their 128-bit lanes by
// x^2048 modulo the polynomial, which moves it 256 bytes forward, and adds the input at that offset.
#define FOLD(accumulator, offset) \
	PREFETCHT0 (2048+offset)(SI)                  \
	VPCLMULQDQ $0x00, Z4, accumulator, Z5          \
	VPCLMULQDQ $0x11, Z4, accumulator, accumulator \
	VPTERNLOGQ $0x96, offset(SI), Z5, accumulator

// x^2080 and x^2016 modulo the Castagnoli polynomial, bit-reflected and shifted left by one: the multipliers of the
// first and the second half of a lane.
DATA multipliers<>+0(SB)/8, $0xdcb17aa4
DATA multipliers<>+8(SB)/8, $0xb9e02b86
GLOBL multipliers<>(SB), RODATA|NOPTR, $16

// func foldBlocks(state uint32, data []byte) uint32
TEXT ·foldBlocks(SB), NOSPLIT, $256-36
	MOVQ            data_base+8(FP), SI
	MOVQ            data_len+16(FP), CX
	MOVL            state+0(FP), AX
	VMOVD           AX, X0
	VPXORQ          (SI), Z0, Z0
	VMOVDQU64       64(SI), Z1
	VMOVDQU64       128(SI), Z2
	VMOVDQU64       192(SI), Z3
	VBROADCASTI32X4 multipliers<>(SB), Z4
	JMP             advance

fold:
	FOLD(Z0, 0)
	FOLD(Z1, 64)
	FOLD(Z2, 128)
	FOLD(Z3, 192)

advance:
	ADDQ $256, SI
	SUBQ $256, CX
	JNZ  fold

	VMOVDQU64 Z0, (SP)
	VMOVDQU64 Z1, 64(SP)
	VMOVDQU64 Z2, 128(SP)
	VMOVDQU64 Z3, 192(SP)
	VZEROUPPER
	XORL      AX, AX

reduce:
	CRC32Q (SP)(CX*1), AX
	ADDQ   $8, CX
	CMPQ   CX, $256
	JB     reduce
	MOVL   AX, ret+32(FP)
	RET
