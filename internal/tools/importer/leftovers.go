package importer

import (
	"cmp"
	"context"
	"fmt"
	"regexp"

	"github.com/redis/go-redis/v9"
)

var moduleLine = regexp.MustCompile(`(?m)^module:name=([^,\r]*)`)

// warnOfLeftovers names what the source has besides keys, none of which is copied.
func (s *source) warnOfLeftovers(ctx context.Context, report *Report) {
	masters := s.masters
	if successor := s.successor.Load(); successor != nil {
		masters = []*redis.Client{successor}
	}
	for _, master := range masters {
		warnOfUnknown := func(what string, err error) {
			report.warn(fmt.Sprintf("%s are not copied, and %s did not say whether it has any: %v", what, master.Options().Addr, err))
		}
		// A managed service hides FUNCTION or MODULE as unknown commands, so INFO is what says whether there is anything.
		memory, memoryErr := master.Info(ctx, "memory").Result()
		modules, modulesErr := master.Info(ctx, "modules").Result()
		if err := cmp.Or(memoryErr, modulesErr); err != nil {
			warnOfUnknown("scripts and modules", err)
		}
		counts := parseInfo(memory)
		if number(counts["number_of_cached_scripts"]) > 0 {
			report.warn("the source's cached scripts were not copied; EVALSHA gets NOSCRIPT until a client sends their text, as by SCRIPT LOAD")
		}
		for _, line := range moduleLine.FindAllStringSubmatch(modules, -1) {
			if name := line[1]; name != "lua" { // Valkey's own engine for scripts
				report.warn(fmt.Sprintf("Tallow lacks module %q, and whatever that keeps outside keys, such as indexes", name))
			}
		}

		libraries, err := master.FunctionList(ctx, redis.FunctionListQuery{}).Result()
		if err != nil && (!redis.HasErrorPrefix(err, "unknown command") || number(counts["number_of_libraries"]) > 0) {
			warnOfUnknown("function libraries", err)
		}
		for _, library := range libraries {
			report.warn(libraryLeft(library.Name))
		}

		users, err := master.ACLUsers(ctx).Result()
		if err != nil {
			warnOfUnknown("users", err)
		}
		for _, user := range users {
			if user != "default" {
				report.warn(fmt.Sprintf("user %q was not copied; make it with ACL SETUSER", user))
			}
		}
	}
}

func libraryLeft(name string) string {
	return fmt.Sprintf("function library %q was not copied; load its code with FUNCTION LOAD", name)
}

// warnOfLibraries names those that an export leaves in Tallow.
func (im *importer) warnOfLibraries(ctx context.Context) {
	libraries, err := im.target.Do(ctx, "FUNCTION", "LIST")
	if err != nil {
		im.progress(fmt.Sprintf("WARNING function libraries are not copied, and Tallow did not say whether it has any: %v", err))
		return
	}
	for _, library := range libraries.All() {
		const nameAt = 1 // behind "library_name"
		for at, field := range library.All() {
			if name, _ := field.Text(); at == nameAt {
				im.progress("WARNING " + libraryLeft(name))
			}
		}
	}
}
