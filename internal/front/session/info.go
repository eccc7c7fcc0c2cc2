package session

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

// Section is one part of the reply to INFO.
type Section struct {
	Name   string
	Fields []Field
	// OnRequest leaves it out of a plain INFO.
	OnRequest bool
}

// Field is one line of a Section. Its value is printed as by fmt.Print.
type Field struct {
	Name  string
	Value any
}

// AppendInfo appends the reply to INFO, given the sections asked for. It blocks if Config.Info does.
func (h *Host) AppendInfo(dst []byte, asked []string) []byte {
	var text []byte
	for _, section := range h.sections() {
		if !wantsSection(asked, section) {
			continue
		}
		if len(text) > 0 {
			text = append(text, "\r\n"...)
		}
		text = fmt.Appendf(text, "# %s\r\n", section.Name)
		for _, field := range section.Fields {
			text = fmt.Appendf(text, "%s:%v\r\n", field.Name, field.Value)
		}
	}
	return resp.AppendVerbatim(dst, text)
}

func wantsSection(asked []string, section Section) bool {
	names := []string{strings.ToLower(section.Name), "all", "everything"}
	if !section.OnRequest {
		names = append(names, "default")
	}
	if len(asked) == 0 {
		return !section.OnRequest
	}
	return slices.ContainsFunc(asked, func(word string) bool { return slices.Contains(names, strings.ToLower(word)) })
}

func (h *Host) sections() []Section {
	sections := h.commonSections()
	if h.config.Info == nil {
		return sections
	}
	for _, extra := range h.config.Info() {
		if i := slices.IndexFunc(sections, func(s Section) bool { return s.Name == extra.Name }); i >= 0 {
			sections[i].Fields = append(sections[i].Fields, extra.Fields...)
		} else {
			sections = append(sections, extra)
		}
	}
	return sections
}

// commonSections holds the fields that stock clients read when they connect.
func (h *Host) commonSections() []Section {
	clusterEnabled := 0
	if h.config.Cluster {
		clusterEnabled = 1
	}
	return []Section{
		{Name: "Server", Fields: []Field{
			{"redis_version", redisVersion},
			{"server_name", "tallow"},
			{"tallow_version", h.config.Version},
			{"redis_mode", h.mode()},
			{"server_mode", h.mode()},
			{"os", runtime.GOOS},
			{"arch_bits", strconv.IntSize},
			{"process_id", os.Getpid()},
			{"run_id", fmt.Sprintf("%x", h.runID)},
			{"tcp_port", h.config.Port},
			{"server_time_usec", time.Now().UnixMicro()},
			{"uptime_in_seconds", int64(time.Since(h.started).Seconds())},
			{"uptime_in_days", int64(time.Since(h.started).Hours() / 24)},
		}},
		{Name: "Clients", Fields: []Field{{"connected_clients", h.sessions.Load()}}},
		{Name: "Persistence", Fields: []Field{{"loading", 0}, {"aof_enabled", 1}}},
		{Name: "Replication", Fields: []Field{{"role", h.roleName("slave")}, {"connected_slaves", 0}}},
		{Name: "Cluster", Fields: []Field{{"cluster_enabled", clusterEnabled}}},
	}
}

// DataSections describes what a node or a cluster holds, under Redis's names.
func DataSections(data survey.Data) []Section {
	var memory, keyspace []Field
	if data.Nodes > 0 {
		memory = []Field{
			{"used_memory", data.UsedMemory}, {"used_memory_human", humanize.IBytes(uint64(data.UsedMemory))},
			{"maxmemory", data.MaxMemory}, {"maxmemory_human", humanize.IBytes(uint64(data.MaxMemory))},
		}
	}
	if data.Keys > 0 {
		keyspace = []Field{{"db0", fmt.Sprintf("keys=%d", data.Keys)}}
	}
	return []Section{
		{Name: "Memory", Fields: append(memory, Field{"maxmemory_policy", "noeviction"})},
		{Name: "Stats", Fields: []Field{{"evicted_keys", 0}}},
		{Name: "Keyspace", Fields: keyspace},
	}
}
