package script

import "strings"

// mendComments blanks the bracket of each comment such as "--[== title", which gopher-lua takes for the start of a long one.
func mendComments(source string) string {
	if !strings.Contains(source, "--[=") {
		return source
	}
	mended := []byte(source)
	for rest := source; rest != ""; {
		body, isComment := strings.CutPrefix(rest, "--")
		switch closing := closingBracket(body); {
		case closing != "":
			rest = afterLongText(body[len(closing):], closing)
		case isComment:
			if strings.HasPrefix(body, "[") {
				mended[len(source)-len(body)] = ' '
			}
			rest = strings.TrimLeftFunc(body, func(r rune) bool { return r != '\n' && r != '\r' })
		case rest[0] == '"' || rest[0] == '\'':
			rest = afterQuoted(rest)
		default:
			rest = rest[1:]
		}
	}
	return string(mended)
}

// closingBracket returns what ends the long string that s begins with, if it does.
func closingBracket(s string) string {
	inner, opens := strings.CutPrefix(s, "[")
	if !opens {
		return ""
	}
	rest := strings.TrimLeft(inner, "=")
	if !strings.HasPrefix(rest, "[") {
		return ""
	}
	return "]" + inner[:len(inner)-len(rest)] + "]"
}

func afterLongText(s, closing string) string {
	if at, _ := indexText(s, closing); at >= 0 {
		return s[at+len(closing):]
	}
	return ""
}

func afterQuoted(s string) string {
	for i := 1; i < len(s); i++ {
		switch s[i] {
		case s[0]:
			return s[i+1:]
		case '\\':
			i++
		}
	}
	return ""
}
