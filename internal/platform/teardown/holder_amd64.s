#include "textflag.h"

#define SYS_read 0
#define SYS_dup2 33
#define SYS_clone 56
#define SYS_exit 60
#define SYS_setpgid 109
#define SYS_prctl 157
#define SYS_close_range 436

#define CLONE_VM 0x100
#define SIGCHLD 17
#define PR_SET_NAME 15

#define CALL_KERNEL(number, first, second, third) \
	MOVQ first, DI; MOVQ second, SI; MOVQ third, DX; MOVQ $number, AX; SYSCALL

// func cloneHolder(descriptor int, name *byte) int
TEXT ·cloneHolder(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ descriptor+0(FP), R12
	MOVQ name+8(FP), R13
	CALL_KERNEL(SYS_clone, $(CLONE_VM|SIGCHLD), $0, $0)
	TESTQ AX, AX
	JZ   holder
	MOVQ AX, ret+16(FP)
	RET

// The holder runs beside the Go runtime in the same memory, so it writes only to registers.
holder:
	CALL_KERNEL(SYS_prctl, $PR_SET_NAME, R13, $0)
	CALL_KERNEL(SYS_setpgid, $0, $0, $0) // It must survive a kill of the process group.
	CALL_KERNEL(SYS_dup2, R12, $0, $0)
	CALL_KERNEL(SYS_close_range, $1, $-1, $0)
	TESTQ AX, AX
	JNZ  exit // With its own copy of the pipe's write end open, it would wait forever.
	CALL_KERNEL(SYS_read, $0, $0, $1) // Nothing writes to the pipe, so no buffer is needed.

exit:
	CALL_KERNEL(SYS_exit, $0, $0, $0)
	JMP exit
