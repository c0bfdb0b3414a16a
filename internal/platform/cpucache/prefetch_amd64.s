#include "textflag.h"

// func prefetchRange(address unsafe.Pointer, length uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ length+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next_line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next_line
	RET

// func prefetchRangeForWriting(address unsafe.Pointer, length uintptr)
TEXT ·prefetchRangeForWriting(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ length+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next_line:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks.
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next_line
	RET
