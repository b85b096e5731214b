#include "textflag.h"

#define SYS_read 0
#define SYS_close 3
#define SYS_clone 56
#define SYS_exit 60
#define SYS_prctl 157
#define CLONE_VM 0x100
#define PR_SET_NAME 15

// func startMemoryHolder(readEnd, writeEnd int, name *byte) int
TEXT ·startMemoryHolder(SB), NOSPLIT|NOFRAME, $0-32
	MOVQ readEnd+0(FP), R12
	MOVQ writeEnd+8(FP), R13
	MOVQ name+16(FP), BX
	MOVQ $CLONE_VM, DI
	XORQ SI, SI
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JZ   child
	MOVQ AX, ret+24(FP)
	RET

// The child writes no memory: the stack is still its parent's, and nothing is ever sent on the pipe.
child:
	MOVQ R13, DI
	MOVQ $SYS_close, AX
	SYSCALL
	MOVQ $PR_SET_NAME, DI
	MOVQ BX, SI
	MOVQ $SYS_prctl, AX
	SYSCALL
	MOVQ R12, DI
	XORQ SI, SI
	MOVQ $1, DX
	MOVQ $SYS_read, AX
	SYSCALL
	XORQ DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	INT  $3
