#include "textflag.h"

// No branch or address in this file depends on a key or on data. Masked accesses do not fault.

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

// The four 128-bit lanes hold 0 to 3.
DATA laneIndexes<>+16(SB)/8, $1
DATA laneIndexes<>+32(SB)/8, $2
DATA laneIndexes<>+48(SB)/8, $3
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $64

DATA laneCount<>+0(SB)/8, $4
GLOBL laneCount<>(SB), RODATA|NOPTR, $16

// SET_TAIL_MASK sets K1 to the low min(CX, 64) bits, where CX is 1 to 255.
#define SET_TAIL_MASK \
	MOVQ  $-1, DX    \
	BZHIQ CX, DX, DX \
	KMOVQ DX, K1

// NEXT_ROUND_KEY turns the round key in X0 into the next one, and stores it.
#define NEXT_ROUND_KEY(constant, offset) \
	VAESKEYGENASSIST $constant, X0, X1 \
	VPSHUFD          $0xff, X1, X1     \
	VPSLLDQ          $4, X0, X2        \
	VPXOR            X2, X0, X0        \
	VPSLLDQ          $8, X0, X2        \
	VPXOR            X2, X0, X0        \
	VPXOR            X1, X0, X0        \
	VMOVDQU          X0, offset(AX)

// func expandKey(roundKeys *[11]block)
TEXT ·expandKey(SB), NOSPLIT, $0-8
	MOVQ    roundKeys+0(FP), AX
	VMOVDQU (AX), X0
	NEXT_ROUND_KEY(0x01, 16)
	NEXT_ROUND_KEY(0x02, 32)
	NEXT_ROUND_KEY(0x04, 48)
	NEXT_ROUND_KEY(0x08, 64)
	NEXT_ROUND_KEY(0x10, 80)
	NEXT_ROUND_KEY(0x20, 96)
	NEXT_ROUND_KEY(0x40, 112)
	NEXT_ROUND_KEY(0x80, 128)
	NEXT_ROUND_KEY(0x1b, 144)
	NEXT_ROUND_KEY(0x36, 160)
	RET

// NEXT_KEYSTREAM encrypts the next four counter blocks. Z16 to Z26 are the round keys, and Z28 holds the counter
// blocks with their bytes reversed by Z27.
#define NEXT_KEYSTREAM(z) \
	VPSHUFB     Z27, Z28, z   \
	VPADDD      Z29, Z28, Z28 \
	VPXORQ      Z16, z, z     \
	VAESENC     Z17, z, z     \
	VAESENC     Z18, z, z     \
	VAESENC     Z19, z, z     \
	VAESENC     Z20, z, z     \
	VAESENC     Z21, z, z     \
	VAESENC     Z22, z, z     \
	VAESENC     Z23, z, z     \
	VAESENC     Z24, z, z     \
	VAESENC     Z25, z, z     \
	VAESENCLAST Z26, z, z

#define XOR_VECTOR(offset, z) \
	NEXT_KEYSTREAM(z)          \
	VPXORQ    offset(SI), z, z \
	VMOVDQU64 z, offset(DI)

// func xorKeystream(roundKeys *[11]block, counter *block, output *byte, input []byte)
TEXT ·xorKeystream(SB), NOSPLIT, $0-48
	MOVQ            roundKeys+0(FP), AX
	MOVQ            counter+8(FP), BX
	MOVQ            output+16(FP), DI
	MOVQ            input_base+24(FP), SI
	MOVQ            input_len+32(FP), CX
	VBROADCASTI32X4 0(AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VBROADCASTI32X4 byteReversal<>(SB), Z27
	VBROADCASTI32X4 (BX), Z28
	VBROADCASTI32X4 laneCount<>(SB), Z29
	VPSHUFB         Z27, Z28, Z28
	VPADDD          laneIndexes<>(SB), Z28, Z28

bulk:
	CMPQ CX, $256
	JLT  tail
	XOR_VECTOR(0, Z0)
	XOR_VECTOR(64, Z1)
	XOR_VECTOR(128, Z2)
	XOR_VECTOR(192, Z3)
	ADDQ $256, SI
	ADDQ $256, DI
	SUBQ $256, CX
	JMP  bulk

tail:
	CMPQ       CX, $0
	JLE        done
	SET_TAIL_MASK
	NEXT_KEYSTREAM(Z0)
	VMOVDQU8.Z (SI), K1, Z1
	VPXORQ     Z1, Z0, Z0
	VMOVDQU8   Z0, K1, (DI)
	ADDQ       $64, SI
	ADDQ       $64, DI
	SUBQ       $64, CX
	JMP        tail

done:
	VZEROUPPER
	RET

// In updateHash, Z0 holds the state in its first lane. Z1, Z2 and Z3 are the low, middle and high parts of each lane's
// unreduced sum of products.

// ACCUMULATE multiplies the four blocks of Z4 by powers, and adds the products to the sums.
#define ACCUMULATE(powers) \
	VPCLMULQDQ $0x00, powers, Z4, Z5 \
	VPCLMULQDQ $0x01, powers, Z4, Z6 \
	VPCLMULQDQ $0x10, powers, Z4, Z7 \
	VPCLMULQDQ $0x11, powers, Z4, Z8 \
	VPXORQ     Z5, Z1, Z1            \
	VPTERNLOGQ $0x96, Z6, Z7, Z2     \
	VPXORQ     Z8, Z3, Z3

#define LOAD_BLOCKS(offset) \
	VMOVDQU64 offset(SI), Z4 \
	VPSHUFB   Z27, Z4, Z4

#define CLEAR_SUMS \
	VPXOR X1, X1, X1 \
	VPXOR X2, X2, X2 \
	VPXOR X3, X3, X3

// FOLD is one Montgomery step: it cancels the low 64 bits of lower, and adds the rest to higher.
#define FOLD(lower, higher) \
	VPCLMULQDQ $0x00, Z28, lower, Z5 \
	VPSHUFD    $0x4e, lower, Z6      \
	VPTERNLOGQ $0x96, Z5, Z6, higher

// REDUCE sets the state to the reduced total of all lanes.
#define REDUCE \
	FOLD(Z1, Z2)             \
	FOLD(Z2, Z3)             \
	VEXTRACTI64X4 $1, Z3, Y5 \
	VPXOR         Y5, Y3, Y3 \
	VEXTRACTI128  $1, Y3, X5 \
	VPXOR         X5, X3, X0

// func updateHash(powers *[19]block, state *block, data []byte)
TEXT ·updateHash(SB), NOSPLIT, $0-40
	MOVQ            powers+0(FP), AX
	MOVQ            state+8(FP), BX
	MOVQ            data_base+16(FP), SI
	MOVQ            data_len+24(FP), CX
	VBROADCASTI32X4 byteReversal<>(SB), Z27
	MOVQ            $0xc200000000000000, DX // x^63 + x^62 + x^57
	VPBROADCASTQ    DX, Z28
	VMOVDQU         (BX), X0

bulk:
	CMPQ   CX, $256
	JLT    tail
	CLEAR_SUMS
	LOAD_BLOCKS(64)
	ACCUMULATE(64(AX))
	LOAD_BLOCKS(128)
	ACCUMULATE(128(AX))
	LOAD_BLOCKS(192)
	ACCUMULATE(192(AX))
	LOAD_BLOCKS(0)
	VPXORQ Z0, Z4, Z4
	ACCUMULATE(0(AX))
	REDUCE
	ADDQ   $256, SI
	SUBQ   $256, CX
	JMP    bulk

tail:
	TESTQ CX, CX
	JZ    done

	// The last block must meet the first power of the key, which ends at offset 256.
	LEAQ 15(CX), DX
	ANDQ $-16, DX
	ADDQ $256, AX
	SUBQ DX, AX
	CLEAR_SUMS

vector:
	SET_TAIL_MASK
	VMOVDQU8.Z (SI), K1, Z4
	VPSHUFB    Z27, Z4, Z4
	VPXORQ     Z0, Z4, Z4
	VPXOR      X0, X0, X0
	ACCUMULATE(0(AX))
	ADDQ       $64, SI
	ADDQ       $64, AX
	SUBQ       $64, CX
	JGT        vector
	REDUCE

done:
	VMOVDQU X0, (BX)
	VZEROUPPER
	RET
