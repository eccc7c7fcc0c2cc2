//go:build !linux

package transport

// countUnread is FIONREAD, the ioctl that counts a socket's input on macOS and the BSDs.
const countUnread = 0x4004667f

func newNativeCarrier(server *Server) (carrier, error) { return portableCarrier{server}, nil }
