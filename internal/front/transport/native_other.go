//go:build !linux

package transport

func newNativeCarrier(server *Server) (carrier, error) { return portableCarrier{server}, nil }
