package server

import (
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/survey"
)

// Figures is the node's part of INFO.
type Figures struct {
	UsedMemory int64 // bytes
	MaxMemory  int64 // the process's budget in bytes
	Keys       int64 // in the partitions that the node leads
	// Extra makes up the section named Tallow.
	Extra []Figure
	// Copies is the section about those that it keeps as an edge.
	Copies session.Section
}

// Figure is one line of INFO.
type Figure struct {
	Name  string
	Value int64
}

// infoSections returns the node's part of INFO, under Redis's names where it has them.
func (s *Server) infoSections() []session.Section {
	figures := s.backend.Figures()
	own := session.Section{Name: "Tallow", Fields: []session.Field{{Name: "map_version", Value: s.currentMap().Version}}}
	for _, figure := range figures.Extra {
		own.Fields = append(own.Fields, session.Field{Name: figure.Name, Value: figure.Value})
	}
	return append(session.DataSections(figures.Data()), own, figures.Copies)
}

// Data returns the figures that add up over a cluster.
func (f Figures) Data() survey.Data {
	return survey.Data{Keys: f.Keys, UsedMemory: f.UsedMemory, MaxMemory: f.MaxMemory, Nodes: 1}
}
