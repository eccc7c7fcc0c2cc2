package server

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

// Gateways returns the reports that gateways have lately left here.
func (s *Server) Gateways() []survey.Gateway { return s.gateways.Recent(time.Now()) }

// noteGateway answers "TALLOW GATEWAY report". Only a user with all permissions is believed.
func (h *handler) noteGateway(op *conn.Call, encoded []byte) {
	var report survey.Gateway
	if len(encoded) > survey.MostGatewayBytes || cbor.Unmarshal(encoded, &report) != nil {
		op.Refuse("ERR TALLOW GATEWAY is for gateways, and this report is malformed")
		return
	}
	if h.conn.MayActAsGateway() {
		h.server.gateways.Note(report, time.Now())
	}
	op.Answer(resp.AppendOK(op.Reply.Body))
}
