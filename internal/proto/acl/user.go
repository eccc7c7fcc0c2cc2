package acl

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Default names the user of a connection that has given no name.
const Default = "default"

// maxUserBytes bounds a user's rules, most of which each of its scripts carries.
const maxUserBytes, maxRules = 32 << 10, 4096

const (
	errBadHash        command.Error = "The password hash must be exactly 64 characters and contain only lowercase hexadecimal characters"
	errAbsentPassword command.Error = "The password you are trying to remove from the user does not exist"
	errBadName        command.Error = "ERR Usernames can't contain spaces or null characters"
)

var errUserTooLarge = command.Error(fmt.Sprintf("ERR a user may have %d rules, of %d bytes in all", maxRules, maxUserBytes))

// A User is never changed once it has been made.
type User struct {
	Permissions
	enabled, noPassword bool
	// skipsSanitizing is only shown, since Tallow takes no serialized values.
	skipsSanitizing bool
	// hashes are the SHA-256 of its passwords, in hexadecimal.
	hashes []string
	// made tells it from other users that have had its name. Only a decoded user has it.
	made clustermap.Stamp

	// These follow from the rest. The rules make a new user like this one.
	rules        []string
	unrestricted bool
	forScripts   []byte
}

// NewUser returns a user to whom some rules have been applied in order. Without any, it is off and may do nothing.
func NewUser(name string, rules ...string) (*User, error) {
	if hasSpace(name) {
		return nil, errBadName
	}
	if len(rules) > 2*maxRules || len(strings.Join(rules, " ")) > 4*maxUserBytes { // later rules may undo earlier ones
		return nil, errUserTooLarge
	}
	rules, err := joinSelectors(rules)
	if err != nil {
		return nil, err
	}
	u := &User{Permissions: Permissions{Name: name, selectors: make([]selector, 1)}}
	for _, rule := range rules {
		if err := u.apply(rule); err != nil {
			return nil, command.Error("ERR Error in ACL SETUSER modifier " + command.Quote([]byte(rule)) + ": " + err.Error())
		}
	}
	u.rules = u.describe()
	u.unrestricted = slices.ContainsFunc(u.selectors, func(s selector) bool { return s.allowsEverything() })
	if u.forScripts = u.encode(); max(len(u.String()), len(u.forScripts)) > maxUserBytes || len(u.rules) > maxRules {
		return nil, errUserTooLarge
	}
	return u, nil
}

// Superuser returns a user who may do anything, and needs no password. The name must have no spaces.
func Superuser(name string) (*User, error) { return NewUser(name, "on", "nopass", "~*", "&*", "+@all") }

// With returns a copy of u to which more rules have been applied.
func (u *User) With(rules ...string) (*User, error) {
	return NewUser(u.Name, slices.Concat(u.rules, rules)...)
}

// HasPermissionsOf reports whether two users have the same rules for commands, keys and channels.
func (u *User) HasPermissionsOf(other *User) bool {
	return slices.EqualFunc(u.selectors, other.selectors, func(a, b selector) bool { return slices.Equal(a.rules(), b.rules()) })
}

// joinSelectors makes one rule of a selector that is spread over several.
func joinSelectors(rules []string) (joined []string, err error) {
	for len(rules) > 0 {
		last := 0
		if strings.HasPrefix(rules[0], "(") {
			last = slices.IndexFunc(rules, func(rule string) bool { return strings.HasSuffix(rule, ")") })
		}
		if last < 0 {
			return nil, command.Error("ERR Unmatched parenthesis in acl selector starting at " + command.Quote([]byte(rules[0])) + ".")
		}
		joined, rules = append(joined, strings.Join(rules[:last+1], " ")), rules[last+1:]
	}
	return joined, nil
}

func (u *User) apply(rule string) error {
	switch word := strings.ToLower(rule); {
	case rule == "":
	case word == "on", word == "off":
		u.enabled = word == "on"
	case word == "nopass", word == "resetpass":
		u.noPassword, u.hashes = word == "nopass", nil
	case word == "sanitize-payload", word == "skip-sanitize-payload":
		u.skipsSanitizing = word != "sanitize-payload"
	case word == "clearselectors":
		u.selectors = u.selectors[:1]
	case word == "reset":
		*u = User{Permissions: Permissions{Name: u.Name, selectors: make([]selector, 1)}}
	case rule[0] == '>', rule[0] == '<':
		return u.setHash(hashOf([]byte(rule[1:])), rule[0] == '>')
	case rule[0] == '#', rule[0] == '!':
		return u.setHash(rule[1:], rule[0] == '#')
	case rule[0] == '(':
		return u.addSelector(rule[1 : len(rule)-1])
	default:
		return u.selectors[0].apply(rule)
	}
	return nil
}

// splitSelector returns the rules between a selector's parentheses. Any space but that of ASCII belongs to a pattern.
func splitSelector(rules string) []string {
	return strings.FieldsFunc(rules, func(r rune) bool { return r == ' ' })
}

func (u *User) addSelector(rules string) error {
	var s selector
	for _, rule := range splitSelector(rules) {
		if err := s.apply(rule); err != nil {
			return err
		}
	}
	u.selectors = append(u.selectors, s)
	return nil
}

func hashOf(password []byte) string {
	sum := sha256.Sum256(password)
	return hex.EncodeToString(sum[:])
}

func (u *User) setHash(hash string, valid bool) error {
	switch i := slices.Index(u.hashes, hash); {
	case len(hash) != 2*sha256.Size || strings.Trim(hash, "0123456789abcdef") != "":
		return errBadHash
	case !valid && i < 0:
		return errAbsentPassword
	case !valid:
		u.hashes = slices.Delete(u.hashes, i, i+1)
	case i < 0:
		u.noPassword, u.hashes = false, append(u.hashes, hash)
	}
	return nil
}

// IsOpen reports whether u, which may be nil, admits anyone.
func (u *User) IsOpen() bool { return u != nil && u.enabled && u.noPassword }

// IsUnrestricted reports whether every check would pass.
func (u *User) IsUnrestricted() bool { return u.unrestricted }

// ForScripts returns the permissions that [command.Command.Restrict] takes.
func (u *User) ForScripts() []byte { return u.forScripts }

func (u *User) flags() []string {
	flags := []string{"off"}
	if u.enabled {
		flags[0] = "on"
	}
	if u.noPassword {
		flags = append(flags, "nopass")
	}
	if u.skipsSanitizing {
		return append(flags, "skip-sanitize-payload")
	}
	return append(flags, "sanitize-payload")
}

func (u *User) describe() []string {
	rules := u.flags()
	for _, hash := range u.hashes {
		rules = append(rules, "#"+hash)
	}
	rules = append(rules, u.selectors[0].rules()...)
	for i := range u.selectors[1:] {
		rules = append(rules, "("+strings.Join(u.selectors[1+i].rules(), " ")+")")
	}
	return rules
}

// String returns the user's line of ACL LIST.
func (u *User) String() string { return "user " + u.Name + " " + strings.Join(u.rules, " ") }

// AppendDescription appends the reply to ACL GETUSER.
func (u *User) AppendDescription(dst []byte) []byte {
	const selectorFields = 4
	appendSelector := func(s *selector) {
		dst = resp.AppendBulks(dst, "commands", strings.Join(s.describeCommands(), " "), "keys", strings.Join(s.describeKeys(), " "),
			"channels", strings.Join(s.describeChannels(), " "), "databases", "alldbs")
	}
	dst = resp.AppendMap(dst, 3+selectorFields)
	dst = resp.AppendBulks(resp.AppendSet(resp.AppendBulk(dst, "flags"), len(u.flags())), u.flags()...)
	dst = resp.AppendBulks(resp.AppendArray(resp.AppendBulk(dst, "passwords"), len(u.hashes)), u.hashes...)
	appendSelector(&u.selectors[0])
	dst = resp.AppendArray(resp.AppendBulk(dst, "selectors"), len(u.selectors)-1)
	for i := range u.selectors[1:] {
		dst = resp.AppendMap(dst, selectorFields)
		appendSelector(&u.selectors[1+i])
	}
	return dst
}
