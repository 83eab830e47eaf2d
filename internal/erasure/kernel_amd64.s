#include "textflag.h"

// Each iteration of the outer loop computes a block of 256 bytes of 4 outputs in Z16 to Z31.
// K1 to K4 select the bytes of the block that are before end. Masked accesses do not fault.

// SET_MASK sets mask to the low clamp(R8, 0, 64) bits and subtracts 64 from R8. R9 is 0 and R10 is all ones.
#define SET_MASK(mask) \
	MOVQ    R8, AX       \
	TESTQ   AX, AX       \
	CMOVQLT R9, AX       \
	BZHIQ   AX, R10, BX  \
	CMPQ    AX, $64      \
	CMOVQGE R10, BX      \
	KMOVQ   BX, mask     \
	SUBQ    $64, R8

// The hardware does not prefetch dozens of short streams. A prefetch past the end of a vector does not fault.
#define PREFETCH_NEXT_TILE \
	PREFETCHT1 1024(AX)(SI*1) \
	PREFETCHT1 1088(AX)(SI*1) \
	PREFETCHT1 1152(AX)(SI*1) \
	PREFETCHT1 1216(AX)(SI*1)

#define CLEAR(a, b, c, d) \
	VPXORQ a, a, a \
	VPXORQ b, b, b \
	VPXORQ c, c, c \
	VPXORQ d, d, d

// ACCUMULATE adds the input block Z0 to Z3, times the coefficient at offset(R8), to one output block.
#define ACCUMULATE(offset, a, b, c, d) \
	VPBROADCASTQ   offset(R8), Z4 \
	VGF2P8AFFINEQB $0, Z4, Z0, Z5 \
	VGF2P8AFFINEQB $0, Z4, Z1, Z6 \
	VGF2P8AFFINEQB $0, Z4, Z2, Z7 \
	VGF2P8AFFINEQB $0, Z4, Z3, Z8 \
	VPXORQ         Z5, a, a       \
	VPXORQ         Z6, b, b       \
	VPXORQ         Z7, c, c       \
	VPXORQ         Z8, d, d

#define STORE(offset, a, b, c, d) \
	MOVQ     offset(DI), AX       \
	PREFETCH_NEXT_TILE            \
	VMOVDQU8 a, K1, (AX)(SI*1)    \
	VMOVDQU8 b, K2, 64(AX)(SI*1)  \
	VMOVDQU8 c, K3, 128(AX)(SI*1) \
	VMOVDQU8 d, K4, 192(AX)(SI*1)

// func multiplyTile(matrices *uint64, inputs [][]byte, outputs *[4]*byte, start, end int)
TEXT ·multiplyTile(SB), NOSPLIT, $0-56
	MOVQ outputs+32(FP), DI
	MOVQ start+40(FP), SI
	MOVQ end+48(FP), DX
	XORQ R9, R9
	MOVQ $-1, R10

block:
	MOVQ DX, R8
	SUBQ SI, R8
	SET_MASK(K1)
	SET_MASK(K2)
	SET_MASK(K3)
	SET_MASK(K4)
	CLEAR(Z16, Z17, Z18, Z19)
	CLEAR(Z20, Z21, Z22, Z23)
	CLEAR(Z24, Z25, Z26, Z27)
	CLEAR(Z28, Z29, Z30, Z31)
	MOVQ matrices+0(FP), R8
	MOVQ inputs_base+8(FP), BX
	MOVQ inputs_len+16(FP), CX

input:
	MOVQ       (BX), AX
	VMOVDQU8.Z (AX)(SI*1), K1, Z0
	VMOVDQU8.Z 64(AX)(SI*1), K2, Z1
	VMOVDQU8.Z 128(AX)(SI*1), K3, Z2
	VMOVDQU8.Z 192(AX)(SI*1), K4, Z3
	PREFETCH_NEXT_TILE
	ACCUMULATE(0, Z16, Z17, Z18, Z19)
	ACCUMULATE(8, Z20, Z21, Z22, Z23)
	ACCUMULATE(16, Z24, Z25, Z26, Z27)
	ACCUMULATE(24, Z28, Z29, Z30, Z31)
	ADDQ       $32, R8
	ADDQ       $24, BX
	DECQ       CX
	JNZ        input

	STORE(0, Z16, Z17, Z18, Z19)
	STORE(8, Z20, Z21, Z22, Z23)
	STORE(16, Z24, Z25, Z26, Z27)
	STORE(24, Z28, Z29, Z30, Z31)
	ADDQ $256, SI
	CMPQ SI, DX
	JLT  block
	VZEROUPPER
	RET
