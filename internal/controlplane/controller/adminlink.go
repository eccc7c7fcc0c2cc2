package controller

import (
	"context"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

// AdminLink is an admin command's connection to one controller.
type AdminLink struct{ conn *peer.Conn }

// DialAdmin connects to a controller.
func DialAdmin(ctx context.Context, address string, credentials peer.Credentials) (*AdminLink, error) {
	conn, err := peer.Dial(ctx, address, credentials, peer.Hello{Purpose: purposeAdmin})
	if err != nil {
		return nil, err
	}
	return &AdminLink{conn}, nil
}

// Ask waits for the reply to a request. After an error the link is useless.
func (l *AdminLink) Ask(ctx context.Context, request *AdminRequest) (*AdminReply, error) {
	defer context.AfterFunc(ctx, l.Close)()
	stated := *request
	stated.Level = clustermap.NewestLevel
	if err := l.conn.WriteFrame(encode(stated)); err != nil {
		return nil, err
	}
	return receive[AdminReply](l.conn)
}

// Close ends the link.
func (l *AdminLink) Close() { _ = l.conn.Close() }
