package child

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// attributes keep the terminal's Ctrl-C from reaching the child, whose parent
// decides when it stops, and have it killed if that parent is.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// awaitStop returns once all of a child's threads have stopped, or it has ended.
func awaitStop(pid int) {
	for errors.Is(unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
}
